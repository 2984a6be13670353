"""What a run is to be: scenario files, their faults, and the ones that a seed draws."""
