tenure_library(ownership tenure_base)
