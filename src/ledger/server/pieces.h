#pragma once

#include "proto/ledger.pb.h"

namespace gangway::ledger {

// Keeps a reply within the caller's grant, and leaves out what the caller has. If it must, it
// empties `reply`, and puts the next piece in `stamp`. It remembers nothing, so each piece may come
// from another control host.
void fit_to_terms(const proto::CallTerms& terms, google::protobuf::MessageLite& reply,
                  proto::StoreStamp& stamp);

}  // namespace gangway::ledger
