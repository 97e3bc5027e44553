#pragma once

#include <mutex>

#include "pod/layout.h"
#include "server/config/server_file.h"

namespace tenure::server {

// The layout that the Node goes by, for other threads to read.
class CurrentLayout {
 public:
  // By the pod's file, and by the map that a server is given when it joins.
  static Result<pod::Layout> from(const Config& config);

  explicit CurrentLayout(const pod::Layout& layout) { set(layout); }

  std::shared_ptr<const pod::Layout> get() const;
  void set(const pod::Layout& layout);

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const pod::Layout> layout_;
};

}  // namespace tenure::server
