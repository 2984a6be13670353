"""How a site gets the run's samples, and knows which it trained. Nothing here imports torch."""
