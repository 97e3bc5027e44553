#include "route.h"

#include <algorithm>
#include <utility>

namespace block {

std::optional<Message> Route::try_once(Message request, Clock::time_point deadline) {
  // While the pod names nobody, the last primary may still be obeyed. And a table that is behind,
  // or has ended, may never show the next. Either is one of the homes.
  const int32_t named = primary();
  const bool is_news = std::exchange(named_, named) != named;
  const bool is_known = named >= 0 && (is_news || table_.owner(volume_.id));
  const int32_t server = is_known ? named : volume_.homes[guess_ % volume_.homes.size()];
  if (server >= std::ssize(config_.daemons)) return std::nullopt;
  if (std::exchange(server_, server) != server || connection_.broken()) {
    connection_ = Connection::dial(config_.daemons[server], config_.key_of(server));
  }
  // No table will say that a guess has been replaced, so a silent one is soon passed over.
  const auto began = Clock::now();
  patience_ = std::max<Clock::duration>(patience_, config_.keepalive_ttl + config_.copy_timeout);
  if (!is_known) deadline = std::min(deadline, began + patience_);
  request.header.volume = volume_.id;
  request.header.born = volume_.born;
  connection_.send(request);
  auto reply = connection_.receive([&] { return primary() != named || Clock::now() > deadline; });
  // Or a late reply would be taken for that of the next request.
  if (!reply) connection_ = {};
  guess_ = std::ranges::find(volume_.homes, server) - volume_.homes.begin();
  const auto ample = (Clock::now() - began) * 3 / 2;
  if (reply && reply->header.kind != Kind::kRefused) {
    patience_ = ample;
    return reply;
  }
  if (!is_known) patience_ = std::max(patience_, ample);
  ++guess_;
  return std::nullopt;
}

// However old the table is. A primary that has been replaced can only refuse.
int32_t Route::primary() const {
  return table_.last_known(volume_.id).value_or(tenure::client::Primaries::Owner{}).primary;
}

}  // namespace block
