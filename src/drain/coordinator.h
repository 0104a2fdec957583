#pragma once

#include <memory>
#include <string>

#include "drain/records.h"
#include "drain/settings.h"
#include "ledger/election.h"
#include "net/network.h"
#include "proto/api.pb.h"

namespace gangway::drain {

class Office;

// Everything that an administrator can ask for; proto/api.proto says what each request means.
// `actor` is the name on the caller's certificate, for the event log: whether the caller may make
// the request is not checked here. Loop only.
//
// Every call throws Error::kUnknown unless this control host is the coordinator, or if it stops
// being so meanwhile; all are safe to repeat at the next one. Bad input is kInvalid or kNotFound.
//
// A coordinator that was cut off may not know yet that it has been replaced. So every call that is
// a Task asks the store before it believes its records, even if it then has nothing to write, and
// again if it has waited before it tells of a drain. Before any other call, use catch_up().
//
//   coordinator.cc         terms of office, and drains
//   coordinator_places.cc  racks, hosts, groups, status and events
//   coordinator_guests.cc  guests and their images
//   office.h               the loop that carries all of it out
//   understudy.h           what a control host does while another is the coordinator
class Coordinator {
 public:
  // Before the replica starts. It lives as long as the loop runs.
  Coordinator(net::Network& network, ledger::Ledger& ledger, ledger::Election& election,
              Settings settings);
  Task<> run();          // serves each term that this host wins; never returns
  bool leading() const;  // as far as this host knows
  // After this, leading() and all reads are no older than the call. Throws Error::kUnknown if the
  // store does not answer.
  Task<> catch_up() { return ledger_.replica.catch_up(); }

  // Throws kConflict if the request's deadline cannot be met, and says what cap would meet it.
  Task<api::Drain> start_drain(api::DrainRequest request, std::string actor);
  Task<api::Plan> plan_drain(api::DrainRequest request);
  Task<api::Drain> watch_drain(api::WatchDrain request);
  Task<api::Drain> steer_drain(api::SteerDrain request, std::string actor);
  api::DrainList list_drains();  // pass each to check_may_say() before a client sees it
  api::Report report(const std::string& drain);
  // A backup of the store calls a place safe that has guests again, until hosts dispute it. Throws
  // Error::kUnknown if the drain is called safe before they have had the time. A Task waits
  // instead.
  void check_may_say(const api::Drain& progress) const;

  Task<> cordon(api::Cordon request, std::string actor);
  Task<> set_rack_cap(api::SetRackCap request, std::string actor);
  Task<> confirm_off(api::ConfirmOff request, std::string actor);
  Task<api::AcceptedStore> accept_store(api::AcceptStore request, std::string actor);
  Task<> set_group(proto::GroupRecord group, std::string actor);
  Task<> delete_group(std::string name, std::string actor);
  api::GroupList list_groups();

  // These three return once the guests run, are gone or are stranded, or else after a minute with
  // those that are not there yet still booting or deleting. Each replies with the guests named.
  Task<api::VmList> create_vms(api::CreateVms request, std::string actor);
  Task<api::VmList> delete_vms(api::VmNames request, std::string actor);
  Task<api::VmList> reboot_vms(api::VmNames request, std::string actor);  // stranded ones only
  api::VmList list_vms();
  api::ImageSource locate_image(const std::string& name);
  api::ConsoleSource locate_console(const std::string& name);
  Task<api::Pruned> prune_images(api::PruneImages request, std::string actor);

  Task<api::Status> status();  // answers without the store too, and then says so
  api::EventList list_events(const api::ListEvents& request);

 private:
  std::shared_ptr<Office> office() const;            // throws unless leading
  Task<std::shared_ptr<Office>> confirmed_office();  // the same, on the store's word
  Task<api::Drain> confirmed_progress(std::string drain);
  Task<api::VmList> settled(Office& office, Names guests);

  net::Network& network_;
  ledger::Ledger& ledger_;
  ledger::Election& election_;
  const Settings settings_;
  Records records_;
  std::shared_ptr<Office> office_;
};

}  // namespace gangway::drain
