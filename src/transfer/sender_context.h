#pragma once

#include "page/similarity/base_cache.h"
#include "transfer/effort_policy.h"
#include "transfer/fingerprint_sender.h"

namespace gangway::transfer {

// What the transfers out of one host have learned, for the next ones. The host keeps only a weak
// pointer, so the memory is freed soon after its last transfer has ended. Loop only.
struct SenderContext {
  EffortPolicy effort;
  page::BaseCache bases;
  FingerprintSender fingerprints;
};

}  // namespace gangway::transfer
