// The way from the threads that talk to clients to the thread that owns the Node. It bounds what
// may be on the way, so that clients cannot crowd out the protocol, or each other.
#pragma once

#include "fabric/process_driver.h"
#include "server/api/current_layout.h"
#include "server/api/keys.h"
#include "server/api/places.h"

namespace tenure::server {

class Backend {
 public:
  template <typename T>
  using Reply = tl::expected<T, pod::Rejection>;
  // Runs at most once, usually on the Node's thread: it should only hand the reply on.
  template <typename T>
  using Done = std::function<void(Reply<T>)>;

  static constexpr size_t kMaxKeepAlives = 1 << 16;

  struct Call;
  using Handle = std::shared_ptr<Call>;

  // The references must outlive it.
  Backend(const Config& config, const CurrentKeys& keys, const CurrentLayout& layout,
          const pod::Tuning& tuning, fabric::ProcessDriver& driver,
          std::function<std::string()> process_dir_trouble)
      : config(config),
        keys(keys),
        tuning(tuning),
        process_dir_trouble(std::move(process_dir_trouble)),
        layout_(layout),
        driver_(driver) {}

  // What a call of so many entries weighs, with the queries that it may take.
  size_t weight_of(size_t entries, size_t weight_of_entry = 1) const;

  // All of these may be called from any thread.
  Handle ask(Caller caller, pod::ProposeCall call, Done<pod::Answers> done);
  Handle ask(Caller caller, pod::ReadCall call, Done<pod::Answers> done);
  Handle ask(Caller caller, pod::GetCandidatesCall call, Done<pod::CandidateSets> done);
  Handle ask(Caller caller, pod::SetCandidatesCall call, Done<pod::SetAnswers> done);
  Handle ask(Caller caller, pod::ShardCall call, Done<pod::ShardAnswer> done);
  Handle ask(Caller caller, pod::ListShardsCall call, Done<pod::ShardListing> done);
  Handle ask(Caller caller, pod::RebalanceCall call, Done<pod::Imbalance> done);
  Handle ask(Caller caller, pod::RecoverCall call, Done<pod::Recovery> done);
  Handle ask(Caller caller, pod::VouchCall call, Done<std::vector<GroupId>> done);
  Handle ask(Caller caller, pod::ChangeCall call, Done<pod::Changed> done);
  Handle ask(Caller caller, pod::LogCall call, Done<std::optional<pod::LogPiece>> done);
  Handle status(Caller caller, Done<std::shared_ptr<const pod::PodStatus>> done);
  // `accepted` runs before anything reaches the sink. A watch has its place for as long as the
  // handle is held, and `give_way` is as for Places.
  Handle watch(Caller caller, pod::WatchCall call, pod::WatchSink sink, Done<void> accepted,
               std::function<void()> give_way);
  Handle watch(Caller caller, pod::FollowCall call, pod::WatchSink sink, Done<void> accepted,
               std::function<void()> give_way);
  // These two go ahead of all other calls and are never refused, so that clients cannot cost a
  // daemon its shards. At most kMaxKeepAlives may be unanswered.
  void keep_alive(pod::KeepAliveCall call, Done<void> done);
  void note_daemon_silence();
  // So do the tasks of a Serve stream, which has a few waiting at most.
  enum class Urgency { kNow, kInNextStep };
  void for_daemon(Urgency urgency, fabric::ProcessDriver::Task task) {
    urgency == Urgency::kNow ? driver_.submit_ahead(std::move(task))
                             : driver_.leave_ahead(std::move(task));
  }
  void resume(const Handle& watch);
  void cancel(const Handle& call);

  // Runs `look` on the Node's thread. It needs no place, so that an overloaded process is not taken
  // for a dead one. Those who want the same look must share one. False if that thread has ended.
  bool peek(absl::AnyInvocable<void(const pod::Node&)> look);
  // Likewise it needs no place, so the caller must limit these. `done` runs on the Node's thread.
  bool try_paths(std::set<ServerId> servers, fabric::OnPathsTried done) {
    return driver_.try_paths(std::move(servers), std::move(done));
  }

  std::shared_ptr<const pod::Layout> layout() const { return layout_.get(); }
  const fabric::Gauges& gauges() const { return driver_.gauges(); }
  fabric::AddressBook& addresses() const { return driver_.addresses(); }
  Duration injected_lateness() const { return driver_.injected_lateness(); }
  size_t open_calls() const { return calls_.count(); }
  size_t open_watches() const { return watches_.count(); }

  const Config& config;
  const CurrentKeys& keys;
  const pod::Tuning& tuning;
  // Why a file in `process_dir` could not be written. Empty if all could.
  const std::function<std::string()> process_dir_trouble;

 private:
  static constexpr size_t kMaxCalls = 8192;
  static constexpr size_t kMaxEntries = 4 << 20;
  // In topics. A watch counts for a few at least, so that there are at most 8,192.
  static constexpr size_t kMaxTopics = 1 << 16;
  static constexpr size_t kLeastTopics = 8;
  // The Node must have room for all who are let in here.
  static_assert(Places::most_for(kMaxTopics) <= pod::kMaxTopics &&
                Places::most_for(kMaxTopics / kLeastTopics) <= pod::kMaxWatches);
  // A call or a watch has at most three tasks waiting: its start, its cancel, and one to resume
  // or to give way.
  static_assert(3 * Places::most_for(kMaxCalls + kMaxTopics / kLeastTopics) <
                    fabric::ProcessDriver::kMaxWaitingTasks &&
                kMaxKeepAlives < fabric::ProcessDriver::kMaxWaitingTasks);

  // The shards of a call that the map does not announce. See Node::find_shards.
  struct Unannounced {
    std::vector<uint32_t> shards;
    Instant deadline;
  };

  template <typename Entries, typename ShardOf = std::identity>
  Unannounced unannounced(const Entries& entries, Instant deadline, ShardOf shard_of = {}) const;
  // Refuses a call that has no place.
  template <typename T, typename Start>
  Handle submit(Handle call, Done<T> done, Start start, Unannounced to_find = {});
  template <typename T, typename Start>
  Handle start(Caller caller, size_t entries, Done<T> done, Start start, Unannounced to_find = {});
  template <typename Begin>
  Handle begin_watch(Caller caller, size_t topics, size_t names, Done<void> accepted,
                     std::function<void()> give_way, Begin begin);
  void give_way(const Handle& call);

  const CurrentLayout& layout_;
  fabric::ProcessDriver& driver_;
  Places calls_{kMaxCalls};
  Places entries_{kMaxEntries};
  Places watches_{kMaxTopics};
};

}  // namespace tenure::server
