tenure_pytests(web)
