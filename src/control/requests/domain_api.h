#pragma once

#include "control/coordinator/coordinator.h"
#include "proto/domains.pb.h"

namespace gangway::control {

// The requests that are only about libvirt's domains. coordinator.h has the rules for every call.
class DomainApi {
 public:
  explicit DomainApi(Coordinator& coordinator) : coordinator_(coordinator) {}

  Task<api::VmList> label(api::LabelVm request, std::string actor);
  // The definition that the domain's last move saved. It throws as in saved_domains.h.
  Task<proto::SavedDomain> saved(std::string name);
  // Stops listing domains that are down. A name that no guest has is no error, as in a repeat.
  Task<api::Empty> forget(api::ForgetVms request, std::string actor);
  // As in settle.h.
  Task<api::SettledVm> settle(api::SettleVm request, std::string actor);
  Task<api::SettledVm> resume(api::SettleVm request, std::string actor);
  Task<api::SettledVm> discard(api::SettleVm request, std::string actor);
  Task<api::SettledVms> settle_all(api::SettleAllVms request, std::string actor);

 private:
  Coordinator& coordinator_;
};

}  // namespace gangway::control
