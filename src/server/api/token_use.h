// Which tokens callers show, so that an operator knows when one can be retired, and learns of one
// that was retired too early.
#pragma once

#include <map>
#include <memory>

#include "base/time.h"
#include "server/config/secrets.h"
#include "tenure.pb.h"

namespace tenure::server {

// It belongs to the RpcLoop's thread.
class TokenUse {
 public:
  // `daemons_call` is set if a storage daemon makes the call. Such a call may stay open for ever,
  // and the daemon shows its token only once.
  void note_taken(std::string_view token, std::weak_ptr<void> daemons_call, Instant now);
  // Of the many strangers' tokens, only one that a storage daemon shows is worth a word.
  void note_refused(std::string_view token, bool is_daemons_call, Instant now);

  void report(const Secrets& secrets, Instant now, v1::PingResponse& out) const;

 private:
  struct Use {
    Instant at;
    std::weak_ptr<void> daemons_call;
  };

  // Only tokens that this process has taken get in here, and retired ones stay.
  std::map<std::string, Use, std::less<>> uses_;
  std::string refused_;
  Instant refused_at_ = kLongAgo;
};

}  // namespace tenure::server
