tenure_pytests(documents)
