// A stream of frames, cut into pieces of any size, with a key and without.
#include "fabric/link/framing.h"
#include "fuzz/secret.h"
#include "fuzz/target.h"

namespace tenure::fuzz {
namespace {

using fabric::Frame;

const std::vector<Bytes> kSent{"first", "", Bytes(300, 'x')};

std::vector<Bytes> payloads_in(ByteView stream, std::optional<fabric::SecretKey> key,
                               size_t piece) {
  fabric::FrameReader reader(key);
  fabric::Freshness freshness;
  std::vector<Bytes> payloads;
  const auto deliver = [&](Frame frame) {
    freshness.stale(frame.stamp, frame.payload.size(), Instant(1h));
    decode<memory::Request>(frame.payload);
    decode<memory::Reply>(frame.payload);
    payloads.push_back(std::move(frame.payload));
  };
  for (size_t at = 0; at < stream.size() && reader.feed(stream.substr(at, piece), deliver);) {
    at += piece;
  }
  return payloads;
}

Bytes stream_of(const std::vector<Bytes>& payloads, std::optional<fabric::SecretKey> key) {
  fabric::FrameWriter writer(key);
  Bytes stream;
  for (const Bytes& payload : payloads) writer.append({Instant(1s), {}, payload}, stream);
  return stream;
}

}  // namespace

void run(ByteView input) {
  const size_t piece = 1 + input.size() % 23;
  TENURE_CHECK(payloads_in(input, {}, piece) == payloads_in(input, {}, input.size()));

  // Under the key, nothing passes but what was really sent, in its order.
  const std::vector<Bytes> passed = payloads_in(input, pod_key(), piece);
  TENURE_CHECK(passed.size() <= kSent.size() &&
               std::equal(passed.begin(), passed.end(), kSent.begin()));
}

std::vector<Bytes> seeds() {
  const memory::Request request{{{memory::OpId(1), memory::Write{{}, "data", memory::Guard{}}}}};
  const memory::Reply reply{Incarnation(1), {{memory::OpId(1), {}, {}, "data"}}};
  return {stream_of(kSent, pod_key()), stream_of({encode(request), encode(reply), ""}, {})};
}

}  // namespace tenure::fuzz
