#pragma once

#include "control/coordinator/coordinator.h"

namespace gangway::control {

// The requests about racks, hosts, groups and events. coordinator.h has the rules for every call.
class ClusterApi {
 public:
  explicit ClusterApi(Coordinator& coordinator) : coordinator_(coordinator) {}

  Task<api::CordonResult> cordon(api::Cordon request, std::string actor);
  Task<> set_rack_cap(api::SetRackCap request, std::string actor);
  Task<> confirm_off(api::ConfirmOff request, std::string actor);
  Task<> forget_host(api::ForgetHost request, std::string actor);
  Task<> set_group(proto::GroupRecord group, std::string actor);  // all of its rules
  Task<proto::GroupRecord> update_group(api::UpdateGroup request, std::string actor);
  Task<> delete_group(std::string name, std::string actor);
  api::GroupList list_groups();

  Task<api::Status> confirmed_status();  // throws where the next would be `unconfirmed`
  Task<api::Status> status();            // answers without the store too, and then says so
  Task<api::EventList> list_settled_events(api::ListEvents request);
  api::EventList list_events(const api::ListEvents& request, uint64_t last = UINT64_MAX);

 private:
  Coordinator& coordinator_;
  Records& records_ = coordinator_.records();
  ledger::Ledger& ledger_ = records_.ledger;
};

}  // namespace gangway::control
