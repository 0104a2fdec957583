#pragma once

#include "control/coordinator/coordinator.h"

namespace gangway::control {

// The requests about guests and their images. coordinator.h has the rules for every call.
class GuestApi {
 public:
  explicit GuestApi(Coordinator& coordinator) : coordinator_(coordinator) {}

  // These three return once the guests run, are gone or have failed, or else after a minute with
  // those that are not there yet still booting or deleting. Each replies with the guests named.
  Task<api::VmList> create_vms(api::CreateVms request, std::string actor);
  Task<api::VmList> delete_vms(api::VmNames request, std::string actor);
  Task<api::VmList> reboot_vms(api::VmNames request, std::string actor);  // failed ones only
  api::VmList list_vms();
  api::ImageSource locate_image(const std::string& name);
  Task<api::Pruned> prune_images(api::PruneImages request, std::string actor);

 private:
  Task<api::VmList> wait_for_guests(Reconciler& reconciler, Names guests);

  Coordinator& coordinator_;
  Records& records_ = coordinator_.records();
  ledger::Ledger& ledger_ = records_.ledger;
};

}  // namespace gangway::control
