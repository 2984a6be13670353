"""Makes PyTorch's data loaders take their samples from the run."""
