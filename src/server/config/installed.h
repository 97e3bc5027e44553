// The program that is installed under the name by which this one was started. A package replaces
// that file while this one runs on.
#pragma once

#include <optional>
#include <string>

#include "server/config/files.h"
#include "server/config/release.h"

namespace tenure::server {

struct Installed {
  Release release;
  std::string version;
};

// Absolute, and with its links unresolved, since an operator may install by changing one.
const Path& installed_program();
// False if the name now leads to another file, or to none.
bool runs_installed_program();

// What `--release` prints.
std::string describe_this_release();

// Runs the installed program, to learn its release and to have it check that configuration. That
// usually takes some milliseconds, and is given up after a few seconds.
Result<Installed> examine_installed(const Path& config_file);
// What that last found, if the program passed and its file has stayed. It takes no time.
std::optional<Installed> last_examined();

}  // namespace tenure::server
