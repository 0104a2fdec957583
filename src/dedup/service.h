#pragma once

#include "dedup/dedup_session.h"

namespace gangway::dedup {

// Keeps a DedupSession for each open gang that has asked anything of this host, and answers the
// calls of proto/dedup.proto. It lives as long as the loop runs. Loop only.
class Service {
 public:
  Service(vault::Vault& vault, rack::Member& member, const Path& arrivals_log,
          ListResidents residents, CacheBudget& cache_budget, StagingLimits limits = {});

  // Throws as rack::Member::gang() does, unless the gang is open. The session can name the pages of
  // that dedup domain: see terms_for().
  Task<std::shared_ptr<DedupSession>> session(std::string gang, std::string dedup_domain = "");
  // For replication::serve.
  Task<> note_mirrored(std::shared_ptr<vault::Log> log, vault::Extent extent,
                       vault::Frame::Label label);
  // Those that may be of open gangs.
  void list_logs(proto::LastWork& into) const;

  StagingDisk& staging_disk() { return staging_disk_; }
  Task<> free_a_full_disk();  // of staged pages

 private:
  struct Entry {
    std::shared_ptr<DedupSession> session;
    bool started = false;
  };

  void route(net::Router& router);
  std::shared_ptr<SharedResidents> residents_for(const proto::Gang& gang);
  Task<proto::ShardContents> list_shards(const proto::ListShards& request);
  Task<> require_permitted(const proto::Fetch& request, const std::string& caller);
  void follow_withdrawals(DedupSession& session) const;
  void follow_left_caches();
  void end_sessions(const std::function<bool(const std::string& gang)>& is_over);
  Task<> follow_gangs();
  Task<> follow_ledger();
  Task<> tend_staged_pages();
  uint64_t staged_memory() const;
  Task<bool> sweep_one();
  Task<proto::StagedOnHost> review_staged(proto::ReviewStaged review);

  vault::Vault& vault_;
  rack::Member& member_;
  RackPeers peers_;
  ArrivalsLog arrivals_log_;
  const ListResidents residents_;
  CacheBudget& cache_budget_;
  StagingDisk staging_disk_;
  std::map<std::string, std::shared_ptr<Entry>> entries_;
  std::map<uint64_t, std::weak_ptr<SharedResidents>> shared_;  // by key
  CondVar started_;
};

}  // namespace gangway::dedup
