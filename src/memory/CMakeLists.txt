tenure_library(memory tenure_base)
