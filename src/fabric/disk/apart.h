#pragma once

#include <functional>

namespace tenure::disk {

// For work on storage that may hang. Linux lets no signal end some such waits, and a program with a
// thread in one can neither exit nor give up its locks and ports.
//
// So the work is done by a child process, while the calling thread waits. The child shares the
// program's RAM and dies with it, but has none of its descriptors. So the work must open what it
// needs and leave nothing open, and no lock may be on a descriptor that has been mapped.
void run_apart(const std::function<void()>& work);

}  // namespace tenure::disk
