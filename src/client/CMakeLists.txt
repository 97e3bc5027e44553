tenure_library(client tenure_base tenure_proto)
