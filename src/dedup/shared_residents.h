#pragma once

#include "dedup/index_server.h"
#include "dedup/resident_index.h"

namespace gangway::dedup {

// What all gangs with the same fingerprints know of the rack's running guests: this host's pages,
// and its shards of the whole rack's. Each session holds it, so it goes with the last. Loop only.
class SharedResidents {
 public:
  static uint64_t key_of(const proto::Gang& gang);  // the same on every host

  SharedResidents(const proto::Gang& gang, RackPeers& peers, ListResidents list_residents);
  SharedResidents(const SharedResidents&) = delete;
  SharedResidents& operator=(const SharedResidents&) = delete;
  ~SharedResidents() { of_rack_->stop(); }

  ResidentIndex& of_host() { return of_host_; }
  const std::shared_ptr<IndexServer>& of_rack() const { return of_rack_; }

 private:
  ResidentIndex of_host_;
  const std::shared_ptr<IndexServer> of_rack_;
};

}  // namespace gangway::dedup
