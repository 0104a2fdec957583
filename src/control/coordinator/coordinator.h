#pragma once

#include <memory>
#include <string>

#include "control/state/records.h"
#include "control/state/settings.h"
#include "ledger/server/election.h"
#include "net/network.h"
#include "proto/api.pb.h"

namespace gangway::control {

class Reconciler;

// Campaigns to be the coordinator, and runs a Reconciler for each term that this host wins. Loop
// only.
//
// DrainApi, GuestApi and ClusterApi serve the requests of proto/api.proto from it, by these rules:
//  - `actor` is the name on the caller's certificate, for the event log. They check no permission.
//  - Every call throws Error::kUnknown unless this host is the coordinator from start to end. Every
//    call is safe to repeat at the next coordinator. Bad input is kInvalid or kNotFound.
//  - A coordinator that was cut off may not know that it has been replaced. So a call that is a
//    Task asks the store before it trusts its records, and again after it has waited. Before any
//    other call, use catch_up().
class Coordinator {
 public:
  // Before the cache starts. It lives as long as the loop runs.
  Coordinator(net::Network& network, ledger::Ledger& ledger, ledger::Election& election,
              Settings settings);
  Task<> run();          // serves each term that this host wins; never returns
  bool leading() const;  // as far as this host knows
  // After this, leading() and all reads are no older than the call. Throws Error::kUnknown if the
  // store does not answer.
  Task<> catch_up() { return records_.ledger.cache.catch_up(); }

  std::shared_ptr<Reconciler> reconciler() const;            // throws unless leading
  Task<std::shared_ptr<Reconciler>> confirmed_reconciler();  // the same, after catch_up()
  Task<std::shared_ptr<Reconciler>> informed_reconciler();   // and once it has the inventory
  Records& records() { return records_; }
  // Says which of the control hosts' settings differ. The safest is in force meanwhile.
  std::vector<std::string> differing_settings() const;
  // The control hosts that answer with a revoked certificate, if the store is external. Otherwise
  // its members show that.
  Task<Names> revoked_outside_the_store();

 private:
  Task<> publish_settings();
  std::string why_unfit() const;
  void adopt_safest_settings();
  bool is_control_host(const std::string& name) const;
  std::map<std::string, proto::ControlSettings> all_settings() const;  // by control host

  net::Network& network_;
  ledger::Election& election_;
  const Settings own_settings_;
  Settings settings_ = own_settings_;  // with the safest `copies` of all hosts
  Records records_;
  std::shared_ptr<Reconciler> reconciler_;
  std::string replaced_because_;  // another machine has this one's name in the store
};

}  // namespace gangway::control
