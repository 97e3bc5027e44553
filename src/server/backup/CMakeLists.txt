tenure_library(backup tenure_launch)
