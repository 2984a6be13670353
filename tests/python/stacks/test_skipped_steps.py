from pathlib import Path

from trials import launch


def test_a_batch_comes_again_if_a_stacks_optimizer_skips_its_step():
    assert "passed" in launch(Path(__file__).with_name("skipped_steps.py"), ranks=1)


def test_a_site_that_is_reset_while_it_waits_for_samples_has_the_whole_model():
    assert "passed" in launch(Path(__file__).with_name("waiting_megatron.py"), ranks=2)
