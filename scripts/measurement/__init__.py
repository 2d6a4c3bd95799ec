"""The parts of `scoreboard.py`, and the local cluster that all measuring scripts use."""
