"""Records that are made by hand, to show that each rule can fail."""
