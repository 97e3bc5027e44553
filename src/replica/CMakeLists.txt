tenure_library(replica tenure_base)
