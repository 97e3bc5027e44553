tenure_pytests(lint)
