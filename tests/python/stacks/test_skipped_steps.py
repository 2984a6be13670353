from pathlib import Path

from trials import launch


def test_a_batch_comes_again_if_a_stacks_optimizer_skips_its_step():
    assert "passed" in launch(Path(__file__).with_name("skipped_steps.py"), ranks=1)
