#pragma once

#include <set>

#include "dedup/rack_peers.h"
#include "proto/dedup.pb.h"

namespace gangway::dedup {

// Serves this host's shards of one gang's index. Before it answers for a new shard, it rebuilds
// that shard from the pages of every live host. That happens at the start of the gang, and whenever
// another server is lost. The pages of a host that has restarted are added later, while claims
// continue. Loop only.
class IndexServer : public std::enable_shared_from_this<IndexServer> {
 public:
  IndexServer(RackPeers& peers, std::string gang) : peers_(peers), gang_(std::move(gang)) {}
  void start();
  void stop();
  Index& index() { return index_; }

  Task<proto::Answers> claim(const proto::Claim& request, const std::string& claimant);

 private:
  Task<> follow_views();
  std::vector<uint32_t> shards_to_fill();
  std::vector<uint32_t> filled_shards() const;
  Task<> collect(proto::RackView::Host host, uint64_t view, std::vector<uint32_t> shards,
                 Duration delay = {});
  Task<> announce(std::span<const page::Fingerprint> fingerprints, Index::Host holder, bool stored);
  Task<> catch_up_with(proto::RackView::Host host, uint64_t view);
  Index::Host number_of(const std::string& host);

  RackPeers& peers_;
  const std::string gang_;
  bool stopped_ = false;
  Index index_;
  std::vector<std::string> hosts_;  // by number, less one
  std::vector<bool> filled_ = std::vector<bool>(kShards);
  std::set<uint64_t> collected_;  // the daemons whose fingerprints are in every filled shard
  uint64_t seen_view_ = 0;
  uint64_t ready_view_ = 0;
  CondVar ready_;
};

}  // namespace gangway::dedup
