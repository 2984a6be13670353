"""What a loop's optimizers, schedules and edits do to the weights."""
