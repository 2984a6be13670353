"""What a run leaves behind, and the plain facts that follow from it."""
