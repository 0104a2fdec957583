#pragma once

#include <set>

#include "dedup/rack_peers.h"
#include "proto/dedup.pb.h"

namespace gangway::dedup {

// Serves this host's shards of one gang's index. Before it answers for a new shard, it rebuilds
// that shard from the pages of every live host. That happens at the start of the gang, and whenever
// another server is lost. The pages of a host that has restarted are added later, while claims
// continue. Loop only.
//
// The pages of running guests are the same for all gangs, so one more server has those for them
// all. It takes no claims. The gangs' servers start it, consult it and bring it up to date.
class IndexServer : public std::enable_shared_from_this<IndexServer> {
 public:
  struct OfResidents {
    uint64_t key;  // as in proto::ListShards
  };

  IndexServer(RackPeers& peers, const std::string& gang,
              std::shared_ptr<IndexServer> residents = nullptr);
  IndexServer(RackPeers& peers, OfResidents residents);
  void start();
  void stop();
  Index& index() { return index_; }

  Task<proto::Answers> claim(const proto::Claim& request, const std::string& claimant);

 private:
  Task<> until_ready(uint64_t view);  // throws as check_view() does
  void check_view(uint64_t view) const;
  Task<> follow_views();
  Task<> fill(uint64_t view, const std::vector<uint32_t>& shards);
  Task<> refresh(uint64_t view);
  std::vector<uint32_t> shards_to_fill();
  std::vector<uint32_t> filled_shards() const;
  Task<> collect(proto::RackView::Host host, uint64_t view, std::vector<uint32_t> shards,
                 Duration delay = {});
  Task<> announce(std::span<const page::Fingerprint> fingerprints, Index::Host holder, bool stored);
  Task<> catch_up_with(proto::RackView::Host host, uint64_t view);
  Index::Host number_of(const std::string& host);

  RackPeers& peers_;
  proto::ListShards subject_;  // says whose pages it lists
  const std::shared_ptr<IndexServer> residents_;
  bool has_refreshed_residents_ = false;
  bool stopped_ = false;
  Index index_;
  // By number, less one. A gang's server uses the list of `residents_`.
  const std::shared_ptr<std::vector<std::string>> hosts_ =
      residents_ ? residents_->hosts_ : std::make_shared<std::vector<std::string>>();
  std::vector<bool> filled_ = std::vector<bool>(kShards);
  std::set<uint64_t> collected_;  // the daemons whose fingerprints are in every filled shard
  uint64_t seen_view_ = 0;
  uint64_t ready_view_ = 0;
  CondVar ready_;
  // Only for running guests.
  Semaphore refreshing_;
  uint64_t begun_round_ = 0;
  uint64_t ended_round_ = 0;
};

}  // namespace gangway::dedup
