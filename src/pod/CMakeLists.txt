tenure_library(pod tenure_ownership)
