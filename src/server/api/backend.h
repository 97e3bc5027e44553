// The way from the threads that talk to clients to the thread that owns the Node. It bounds what
// may be on the way, so that clients cannot crowd out the protocol.
#pragma once

#include "fabric/process_driver.h"
#include "server/api/budget.h"
#include "server/api/current_layout.h"
#include "server/api/keys.h"

namespace tenure::server {

class Backend {
 public:
  template <typename T>
  using Reply = tl::expected<T, pod::Rejection>;
  // Runs at most once, usually on the Node's thread: it should only hand the reply on.
  template <typename T>
  using Done = std::function<void(Reply<T>)>;

  struct Call;
  using Handle = std::shared_ptr<Call>;

  // The references must outlive it.
  Backend(const Config& config, const CurrentKeys& keys, const CurrentLayout& layout,
          const pod::Tuning& tuning, fabric::ProcessDriver& driver)
      : config(config), keys(keys), tuning(tuning), layout_(layout), driver_(driver) {}

  // All of these may be called from any thread.
  Handle ask(pod::ProposeCall call, Done<pod::Answers> done);
  Handle ask(pod::ReadCall call, Done<pod::Answers> done);
  Handle ask(pod::GetCandidatesCall call, Done<pod::CandidateSets> done);
  Handle ask(pod::SetCandidatesCall call, Done<pod::SetAnswers> done);
  Handle ask(pod::RebalanceCall call, Done<pod::Imbalance> done);
  Handle ask(pod::RecoverCall call, Done<pod::Recovery> done);
  Handle ask(pod::VouchCall call, Done<std::vector<GroupId>> done);
  Handle ask(pod::ChangeCall call, Done<pod::Changed> done);
  Handle ask(pod::LogCall call, Done<std::optional<pod::LogPiece>> done);
  Handle status(Done<pod::PodStatus> done);
  // `accepted` runs before anything reaches the sink.
  Handle watch(pod::WatchCall call, pod::WatchSink sink, Done<void> accepted);
  // These two have a budget of their own, so that clients cannot cost a daemon its shards.
  void keep_alive(pod::KeepAliveCall call, Done<void> done);
  void note_daemon_silence();
  void resume(const Handle& watch);
  void cancel(const Handle& call);

  // Runs `look` on the Node's thread. It has its own budget, so that an overloaded process is
  // not taken for a dead one. False if even that is spent.
  bool peek(absl::AnyInvocable<void(const pod::Node&)> look);

  std::shared_ptr<const pod::Layout> layout() const { return layout_.get(); }
  const fabric::Gauges& gauges() const { return driver_.gauges(); }
  Duration injected_lateness() const { return driver_.injected_lateness(); }
  size_t open_calls() const { return calls_.used(); }
  size_t open_watches() const { return watches_.used(); }

  const Config& config;
  const CurrentKeys& keys;
  const pod::Tuning& tuning;

 private:
  static constexpr size_t kMaxCalls = 8192;
  static constexpr size_t kMaxEntries = 4 << 20;
  // A list of candidates weighs about as much as this many entries.
  static constexpr size_t kEntriesPerList = 4;
  // The Node takes fewer. The rest are on their way to be refused, or are being let go.
  static constexpr size_t kMaxWatches = pod::kMaxWatches + 1024;
  static constexpr size_t kMaxPeeks = 4096;
  static constexpr size_t kMaxKeepAlives = 64;
  // A call or a watch has at most three tasks waiting: its start, one resume and its cancel.
  static_assert(3 * (kMaxCalls + kMaxWatches) + kMaxPeeks + kMaxKeepAlives <=
                fabric::ProcessDriver::kMaxWaitingTasks);

  template <typename T, typename Start>
  Handle start(Budget& places, size_t entries, Done<T> done, Start start);

  const CurrentLayout& layout_;
  fabric::ProcessDriver& driver_;
  Budget calls_{kMaxCalls};
  Budget entries_{kMaxEntries};
  Budget watches_{kMaxWatches};
  Budget peeks_{kMaxPeeks};
  Budget keep_alives_{kMaxKeepAlives};
};

}  // namespace tenure::server
