#pragma once

#include <tenure/client.h>

#include <atomic>
#include <chrono>
#include <functional>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "config.h"
#include "tenures.h"
#include "wire.h"

namespace block {

// What a server does for one volume while the pod names it as the primary. It reaches every copy
// over a connection, its own too, and does one thing at a time. Any thread may call it.
//
// It keeps one rule: nothing is acknowledged until every server that the pod may name next has
// obeyed. Those are the shard's candidates, which are the copies in sync. docs/data-path.md says
// why that is enough. Whenever a step fails or its outcome is unknown, it forgets all that it knew
// and takes over again. Writes wait while fewer copies are in sync than `least_copies`.
//
// A blank file may be a disk that is not there, so it shows nothing. Only the pod or an operator
// can say that the volume does not need what that disk had.
class Primary {
 public:
  static constexpr std::chrono::milliseconds kTendPause{100};

  Primary(const Config& config, const Volume& volume, uint32_t server,
          tenure::client::Client& own_process, tenure::client::Client& any_process,
          Tenures& tenures)
      : config_(config),
        volume_(volume),
        server_(server),
        own_process_(own_process),
        any_process_(any_process),
        tenures_(tenures) {}

  // Answers a gateway, or block-preempt.
  Message serve(const Message& request);
  // To be called after each kTendPause, by one thread. It notices dead copies while the volume is
  // idle, and brings back those that have returned, which takes as long as reading the volume.
  void tend();

 private:
  using Clock = std::chrono::steady_clock;
  struct Peer {
    uint32_t server = 0;
    Connection connection;
    bool in_sync = false;
    Message reply;  // The last.
    Clock::time_point heard = Clock::now();

    // By its reply to the fence.
    bool is_blank() const { return reply.header.version == Version{}; }
    bool is_spared() const { return reply.data == kFileIsSpared; }
  };
  using RequestFor = std::function<Message(const Peer&)>;
  // A copy that has one of these versions, and has not restarted, differs from the volume only
  // here.
  struct LastWrite {
    uint64_t offset = 0;
    uint32_t length = 0;
    std::set<Version> versions;
  };
  static constexpr char kUnconfirmed[] = "the pod did not confirm which copies are in sync";

  Message answer(Kind kind, std::string data = {}) const;
  std::optional<Writer> writer_after(const Header& request) const;
  bool in_charge();
  void follow(const Tenures::Tenure& tenure);
  bool has_enough_copies();
  std::optional<tenure_set> read_candidates();
  std::optional<tenure_set> present_set(uint64_t token, Clock::duration patience) const;
  // Without its process a primary may have been replaced unawares, and must not trouble the others.
  tenure::client::Client& pod() const { return is_interim_ ? any_process_ : own_process_; }
  bool take_over(const tenure_set& listed, Clock::duration patience);
  void go_on_from(const Peer& copy);
  bool end_takeover(const std::vector<uint32_t>& may_be_refilled);
  bool refill_before_serving();
  bool sees_every_disk(bool is_new = false);
  bool sees_disks_of(const std::vector<uint32_t>& servers);
  bool begin_anew(bool is_new);
  bool take_over_in_doubt();
  bool compare_copies();
  std::optional<std::string> read(uint64_t offset, uint32_t length);
  bool write(uint64_t offset, const std::string& data, bool label_first = false);
  void end_lapsed_tenure();
  void learn_who_is_barred();
  void bring_copies_back(std::unique_lock<std::timed_mutex>& lock);
  void spare_those_ahead(std::vector<Peer>& returned);
  bool refill(uint64_t offset, uint32_t length);
  bool ask(const RequestFor& request_for);
  bool may_go_without_the_silent();
  tenure_set wanted_set() const;
  Tenures::Verdict set_candidates();
  bool publish();
  bool note_set();
  void warn(const std::string& why);
  bool give_up(const std::string& why);
  static void grow(Clock::duration& patience);
  void allow_for(Clock::duration took);

  std::vector<Peer> fence(uint64_t token, const std::vector<uint32_t>& servers,
                          const std::vector<uint32_t>& in_sync, Clock::duration patience) const;
  void exchange(uint64_t token, std::vector<Peer>& peers, const RequestFor& request_for,
                Clock::duration patience) const;
  std::vector<uint32_t> in_sync() const;
  bool refilling() const { return copies_.size() > in_sync().size(); }

  const Config& config_;
  const Volume& volume_;
  const uint32_t server_;
  tenure::client::Client& own_process_;
  tenure::client::Client& any_process_;
  Tenures& tenures_;

  std::timed_mutex mutex_;
  uint64_t token_ = 0;  // 0: it is not the primary, as far as it knows.
  std::atomic<bool> is_interim_ = false;
  uint64_t takeovers_ = 0;
  std::vector<Peer> copies_;  // In sync, or being refilled. Empty: it is not in charge.
  Version version_;
  Writer writer_;  // It changes only with `version_.writes`, and is stored with that.
  // A connection may have noted `writer_` as it opened. No crash may then change the volume's bytes
  // and leave that value, so the next write makes its label durable first.
  bool may_be_noted_ = false;
  // The lowest count that it has taken over in this tenure. A higher one from an earlier tenure is
  // of writes that the volume has lost.
  uint64_t inherited_ = 0;
  LastWrite last_write_;
  std::vector<uint32_t> members_;  // Of the pod's set.
  uint64_t addition_ = 0;          // The id of a change that adds copies, until it is answered.
  uint64_t candidates_version_ = 0;
  uint64_t lost_through_ = 0;  // The pod's last loss, which take_over() has allowed for.
  Clock::time_point retry_at_;
  Clock::time_point propose_at_;
  std::vector<uint32_t> unreached_;          // Live members, for whose silence it has given up.
  std::atomic<bool> has_passed_on_ = false;  // Or has tried to, since the set last changed.
  std::atomic<bool> has_client_ = false;  // A gateway has reached it since it passed the volume on.
  std::vector<uint32_t> barred_;  // Homes that no set may gain: removed, or about to be swapped.
  bool was_refused_ = false;      // Since it last asked which those are.
  Clock::time_point status_at_;
  // Each grows when it runs short, so that what is merely slow gets through in the end.
  Clock::duration longest_wait_{};  // For the pod, or for the first copy to answer.
  Clock::duration patience_{};      // For the other copies.
  Clock::duration retry_patience_ = config_.copy_timeout;   // For those that a takeover needs.
  Clock::duration rejoin_patience_ = config_.copy_timeout;  // For those that tend() fences.
  Clock::time_point forget_slowness_at_;
  bool asked_lately_ = false;  // Since tend() last ran.
  std::string trouble_;        // The last that was logged.
};

}  // namespace block
