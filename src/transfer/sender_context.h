#pragma once

#include "page/similarity/base_cache.h"
#include "transfer/codec_policy.h"
#include "transfer/effort_policy.h"
#include "transfer/fingerprint_sender.h"

namespace gangway::transfer {

// What the transfers out of one host have learned, for the next ones. The host keeps only a weak
// pointer, so the memory is freed soon after its last transfer has ended. Loop only.
struct SenderContext {
  CodecPolicy codec;
  EffortPolicy effort;
  page::BaseCache bases;
  FingerprintSender fingerprints;
};

}  // namespace gangway::transfer
