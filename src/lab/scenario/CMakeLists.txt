tenure_library(scenario tenure_pod tenure_config absl::strings)
