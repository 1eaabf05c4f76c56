# Soaks and scripted cases after 0.4.0

The runs are in progress.
