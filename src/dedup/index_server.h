#pragma once

#include <set>

#include "dedup/rack_peers.h"
#include "proto/dedup.pb.h"

namespace gangway::dedup {

// This host's part of one gang's index. Before it answers for a shard that is new to it, it
// collects that shard from every live host: at the start of the gang, and whenever another server
// is lost. What a host that has restarted holds is added later, while claims go on. Loop only.
class IndexServer : public std::enable_shared_from_this<IndexServer> {
 public:
  IndexServer(RackPeers& peers, std::string gang) : peers_(peers), gang_(std::move(gang)) {}
  void start();
  void stop();

  Task<proto::Answers> claim(const proto::Claim& request, const std::string& claimant);

 private:
  Task<> follow_views();
  std::vector<uint32_t> shards_to_fill();
  std::vector<uint32_t> filled_shares() const;
  Task<> collect(proto::RackView::Host host, uint64_t view, std::vector<uint32_t> shards,
                 Duration rest = {});
  Task<> catch_up_with(proto::RackView::Host host, uint64_t view);
  Index::Host number_of(const std::string& host);

  RackPeers& peers_;
  const std::string gang_;
  bool stopped_ = false;
  Index index_;
  std::vector<std::string> hosts_;  // by number, less one
  std::vector<bool> filled_ = std::vector<bool>(kShards);
  std::set<uint64_t> collected_;  // the daemons whose names are in every filled shard
  uint64_t seen_view_ = 0;
  uint64_t ready_view_ = 0;
  Signal ready_;
};

}  // namespace gangway::dedup
