#include "base/planted.h"

namespace {

[[gnu::constructor]] void take_fence_out() {
  tenure::planted_bug = tenure::Bug::kCopyObeysOldToken;
}

}  // namespace
