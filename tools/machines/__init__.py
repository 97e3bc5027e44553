"""The parts of tools/on-machines."""
