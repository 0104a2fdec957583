#pragma once

#include <set>

#include "dedup/neighbours.h"
#include "proto/dedup.pb.h"

namespace gangway::dedup {

// This host's part of one gang's index. Before it answers for a share that is new to it, it
// collects that share from every live host: at the start of the gang, and whenever another server
// is lost. What a host that has restarted holds is added later, while claims go on. Loop only.
class Server : public std::enable_shared_from_this<Server> {
 public:
  Server(Neighbours& neighbours, std::string gang)
      : neighbours_(neighbours), gang_(std::move(gang)) {}
  void start();
  void stop();

  Task<proto::Answers> claim(const proto::Claim& request, const std::string& claimant);

 private:
  Task<> follow_views();
  std::vector<uint32_t> shares_to_fill();
  std::vector<uint32_t> filled_shares() const;
  Task<> collect(proto::RackView::Host host, uint64_t view, std::vector<uint32_t> shares,
                 Duration rest = {});
  Task<> catch_up_with(proto::RackView::Host host, uint64_t view);
  Index::Host number_of(const std::string& host);

  Neighbours& neighbours_;
  const std::string gang_;
  bool stopped_ = false;
  Index index_;
  std::vector<std::string> hosts_;  // by number, less one
  std::vector<bool> filled_ = std::vector<bool>(kShares);
  std::set<uint64_t> collected_;  // the daemons whose names are in every filled share
  uint64_t seen_view_ = 0;
  uint64_t ready_view_ = 0;
  Signal ready_;
};

}  // namespace gangway::dedup
