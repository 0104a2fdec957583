#pragma once

#include <optional>
#include <set>
#include <vector>

#include "etcd/hedge.h"
#include "ledger/client/call_pacer.h"
#include "ledger/client/mark_file.h"
#include "ledger/rules/call_times.h"
#include "net/network.h"
#include "proto/domains.pb.h"
#include "proto/ledger.pb.h"
#include "proto/nova.pb.h"

namespace gangway::ledger {

// A host's client of the ledger. It uses whichever control host answers. proto/ledger.proto says
// what each call does. It lives as long as the loop runs. Loop only.
//
// If a control host is slow, the call is sent to the next one too, since a guest may be paused
// meanwhile. If none has answered within `timeout`, the call throws Error::kUnknown. It may still
// take effect.
//
// Every call carries the host's mark. A store that does not include it is empty, older or another
// cluster's, and counts as one that does not answer. So no caller needs a check of its own.
//
// Calls cross the rack's uplink, so each copy of one waits for a grant from `pacer`. A reply that
// is larger than its grant comes in pieces, for each of which the call is made again. Such a
// request is sent slowly, and `timeout` counts from its end.
class Client {
 public:
  using Urgent = ledger::Urgent;

  Client(net::Network& network, std::vector<std::string> control_addresses, Path mark_file = {});

  // The guest's record afterwards, or nothing if there is no such guest.
  Task<std::optional<proto::GuestRecord>> change(proto::ChangeGuest change,
                                                 Duration timeout = kCallTimeout,
                                                 Urgent urgent = Urgent::kNo);
  Task<> send_stats(proto::ReportMoveStats stats);
  Task<> register_host(proto::HostRecord host);
  Task<proto::HostRecord> check_in();  // this host's record, perhaps stale; empty if it has none
  Task<proto::HostAssignments> assignments();
  Task<proto::GangAccess> check_gang(std::string gang);
  Task<proto::StagingAccess> check_staging(std::string gang, std::string guest);
  Task<> check_shutdown(proto::CheckShutdown question);
  Task<std::string> vault_key(std::string gang);
  Task<proto::SavedDomain> saved_domain(std::string guest);
  Task<std::string> locate_domain(uint64_t move);
  Task<> check_old_copy(std::string uuid, std::string new_host);
  Task<proto::Objections> ask_autostarts(proto::AskAutostarts question, Duration timeout);
  Task<proto::Peers> list_peers();
  Task<proto::NovaKeeper> nova_keeper(std::string uuid);
  Task<proto::GoingDown> going_down();
  Task<bool> store_notices(proto::Notices notices);  // false if they must wait
  Task<proto::Leader> elect_leader(proto::ElectLeader election, Duration timeout = kCallTimeout);

  const proto::StoreMark& mark() const { return mark_.get(); }

  CallPacer* pacer = nullptr;  // if there is one, it must outlive every call
  // Called when another store answers than before, and when a dispute begins or ends.
  std::function<void()> on_store_changed = [] {};
  // The gangs of which this host has logs. assignments() lists as open those that the store never
  // knew.
  std::function<std::set<std::string>()> stored_gangs = [] { return std::set<std::string>(); };
  // It also lists those whose images the store has under one of these names of this host.
  std::vector<std::string> former_names;

 private:
  Task<> check_has_gone(proto::HostRecord before, proto::HostRecord own);
  void note(const proto::StoreStamp& stamp, const proto::StoreMark& sent);

  // A reply, or its beginning.
  struct Known {
    std::string digest;
    std::string bytes;
  };
  // A reply is kept under the name `kept_as`, if there is one, and crosses again only if it
  // differs.
  template <typename Reply, typename Request>
  Task<Reply> call(Request request, Duration slow, Urgent urgent = Urgent::kNo,
                   Duration timeout = kCallTimeout, std::string kept_as = "");
  template <typename Reply, typename Request>
  Task<std::pair<Reply, proto::StoreStamp>> try_call(const Request& request, Duration slow,
                                                     Urgent urgent, Duration timeout,
                                                     proto::CallTerms terms);
  // One try of a call, which may be sent to several control hosts.
  struct Try;
  template <typename Reply, typename Request>
  Task<net::WithPayload<Reply>> send(Request request, std::shared_ptr<Try> attempt,
                                     size_t control_host, Time deadline);
  // Without `control_host`, it is for the one that will be asked first.
  Task<CallPacer::Grant> await_grant(std::shared_ptr<Try> attempt,
                                     std::optional<size_t> control_host);
  Task<net::ConnectionPtr> shared_connection(size_t control_host);
  size_t handshake_bytes(size_t control_host) const;
  void prefer_unasked(const Try& attempt, size_t first);

  net::Network& network_;
  std::vector<std::string> addresses_;
  etcd::Hedge hedge_;
  std::vector<std::weak_ptr<net::Connection>> connections_;  // by control host
  std::map<std::string, size_t> last_reply_bytes_;           // by the request's type
  std::vector<int> dialling_;  // by control host: the calls that wait for its connection
  size_t packet_headers_ = net::kPacketHeaders;  // the largest of any connection so far
  std::map<std::string, Known> kept_;
  MarkFile mark_;
  uint64_t store_ = 0;  // that answered last
  bool disputed_ = false;
};

}  // namespace gangway::ledger
