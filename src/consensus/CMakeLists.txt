tenure_library(consensus tenure_base)
