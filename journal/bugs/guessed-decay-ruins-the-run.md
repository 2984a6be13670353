# A decay with another formula ruined the model, and nothing was refused

**Found by** an independent trial of pretraining recipes.

**How it showed.** Under a Muon whose decay is `lr * lr * weight_decay`, the export's matrices had a norm of 1,350,000, where one site alone has 59.
With cautious decay they had 2.4 times the norm. In bf16 with stochastic rounding, the decay wasn't reported, and so got the gain of work.

**Cause.** The wrapper reported `lr * weight_decay` for every optimizer, 43 times what the first one took. The site gave that share back to its update,
where it got the gain, and the hub took it off only once.

**Fix.** [The loop states the decay](../decay-is-declared.md) of any optimizer whose formula the wrapper doesn't know.

**Tests.** `test_a_decay_of_unknown_formula_stops_the_first_step`, `test_a_stated_decay_is_in_no_update` and `test_an_overstated_decay_is_stopped_before_the_weights_run_away`.
