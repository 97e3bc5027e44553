#pragma once

#include <functional>
#include <memory>

#include "base/ids.h"
#include "fabric/socket.h"

namespace tenure::fabric {

// Where the pod's machines are. A failover has a process talk to many peers for the first time, and
// the name server may have failed with the rest. So every name is looked up before it is needed,
// and again while it is in use, since a machine that is replaced may get another address.
//
// Lookups run on threads of their own, so a slow name server delays no one.
class AddressBook {
 public:
  // May block. The port is ignored.
  using LookUp = std::function<Result<SocketAddress>(const Endpoint&)>;

  AddressBook();
  explicit AddressBook(LookUp look_up);
  AddressBook(const AddressBook&) = delete;
  ~AddressBook();

  // This host may be needed some day.
  void expect(const std::string& host);
  // This host may be another machine by now. Its last address stands until the lookup has ended.
  void look_up_again(const std::string& host);
  // The last address known. Or else why there is none, which is empty until a lookup has failed.
  Result<SocketAddress> find(const Endpoint& endpoint, Instant now);

  // A program of this server's machine has introduced itself at this numeric address. Unlike the
  // answer of a name server, that cannot be an earlier machine's address.
  void note_meeting(ServerId server, uint64_t machine, const std::string& address);
  bool has_met(ServerId server, uint64_t machine, const std::string& address) const;

 private:
  struct Pages;

  // Shared with the threads, because a lookup cannot be cancelled and must not hold up a stop.
  std::shared_ptr<Pages> pages_;
};

}  // namespace tenure::fabric
