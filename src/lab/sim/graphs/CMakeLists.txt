tenure_library(graphs tenure_sim)
