#include "dedup/shared_residents.h"

#include "dedup/tenant_secrets.h"

namespace gangway::dedup {

uint64_t SharedResidents::key_of(const proto::Gang& gang) {
  return page::hash_text(std::to_string(gang.fingerprint_bytes()), gang.secret());
}

SharedResidents::SharedResidents(const proto::Gang& gang, RackPeers& peers,
                                 ListResidents list_residents)
    : of_host_(fingerprinter_of(gang, ""), std::move(list_residents)),
      of_rack_(std::make_shared<IndexServer>(peers, IndexServer::OfResidents{key_of(gang)})) {}

}  // namespace gangway::dedup
