# A Python client kept the old token of its file

**Showed.** After its `token_file` had changed, a client's pings took the new token and all its other calls the old one. So the old token could not be retired, and a client whose file had the read token still had proposals decided.

**Found by** a model's test of the libraries at 8629ae68.

**Cause.** Each `Stay` got a copy of the metadata when the client chose that server.

**Fix.** A `Stay` asks for the metadata at each call.

**Test.** `test_a_clients_calls_take_the_token_that_its_file_has_now`.
