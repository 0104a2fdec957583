#include "guest/domain_host.h"

namespace gangway::guest {

// See libvirt/host/trial_firmware.cc.
TrialProgress read_trial_progress(const Memory& memory) {
  constexpr PageNumber kProgressPage = 1;
  const Buffer page(kPageSize);
  memory.read({&kProgressPage, 1}, page.span());
  return load<TrialProgress>(page.data());
}

}  // namespace gangway::guest
