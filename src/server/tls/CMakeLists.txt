tenure_library(tls tenure_config OpenSSL::Crypto absl::strings)
