set(PARTS_stored-opening 4)
tenure_pytests(stored python_client)
