// toml++, compiled from its headers, since Debian has no archive of it.

#define TOML_IMPLEMENTATION
#include <toml++/toml.h>
