#pragma once

#include "guest/copy.h"
#include "move/clerk.h"
#include "vault/image.h"

namespace gangway::agent {

// Looks after the committed images that the ledger says this host should hold: copies them here,
// scrubs and mends them, restores guests from them, and reclaims the rest of the vault. It lives as
// long as the loop runs. Loop only.
class Curator {
 public:
  Curator(vault::Vault& vault, rack::Member& member, move::Clerk& clerk);

  // Has it read its duties again. `distrust` is for when the disk may have lost anything.
  void wake(bool distrust = false);

  // Fills an empty copy, and proves it equal to the guest at its commit. Throws Error::kCorrupt if
  // every holder has been asked and no whole image can be had, and otherwise something that is
  // worth another try.
  Task<> restore(guest::Copy& copy, proto::Image image);

 private:
  using Key = std::pair<vault::LogId, uint64_t>;  // and the manifest

  Task<> fill(guest::Copy& copy, const proto::Image& record, const proto::Duties& duties);
  Task<> attend_to_duties();
  Task<> attend_once();
  Task<> keep(const proto::GuestRecord& record, const proto::Duties& duties);
  Task<> reclaim(std::vector<std::shared_ptr<vault::Log>> logs, const proto::Duties& duties);
  Task<> scrub_forever();
  Task<> scrub();

  vault::Vault& vault_;
  rack::Member& member_;
  move::Clerk& clerk_;
  int restoring_ = 0;

  bool woken_ = false;
  bool distrust_ = false;
  Signal waking_;
  std::vector<proto::Image> held_;
  std::set<std::string> finished_gangs_;  // of the logs here: held_ has all their images
  std::set<Key> suspect_;
  std::map<Key, uint32_t> from_afar_;  // pages fetched for those, and not yet reported
  std::map<vault::LogId, std::set<uint64_t>> trimmed_for_;  // those manifests
  uint64_t reclaimed_ = 0;  // times that frames have been given back
  Time last_gang_{};
};

}  // namespace gangway::agent
