"""Which tensors a model has, what the run calls them, and which rank holds them."""
