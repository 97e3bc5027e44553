#include "memory/live_end.h"

#include "memory/verbs.h"

namespace tenure::memory {

std::optional<LiveEnd> live_end_in(ByteView buffer) {
  Reader in(buffer);
  in.fixed<uint64_t>();
  if (const auto frame_bytes = in.fixed<uint32_t>(); frame_bytes > in.rest().size()) return {};
  uint64_t ignored = 0;
  LiveEnd live;
  get(in, ignored);
  get(in, live.written_at);
  get(in, live.read_from);
  if (!in.ok() || live.read_from > live.written_at || live.written_at > kMaxLogBytes) return {};
  return live;
}

}  // namespace tenure::memory
