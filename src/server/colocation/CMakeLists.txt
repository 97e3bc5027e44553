tenure_library(colocation tenure_pod)
