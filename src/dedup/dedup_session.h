#pragma once

#include "dedup/arrivals_log.h"
#include "dedup/in_flight_pages.h"
#include "dedup/index_client.h"
#include "dedup/local_page_store.h"
#include "dedup/record_writer.h"
#include "dedup/shared_residents.h"
#include "dedup/staging_disk.h"
#include "page/fingerprint_predictor.h"
#include "replication/writer.h"

namespace gangway::dedup {

constexpr size_t kMaxPagesInFetch = 1024;  // an urgent one has a frame at most

// Answers a ListShards with as many of its shards as fit a reply.
proto::ShardContents list_some_shards(
    const proto::ListShards& request,
    const std::function<void(size_t shard, proto::ShardContents&)>& list);

// A destination host's state for one gang: the pages that it has, the pages that it is getting, its
// log, and its shards of the index. Loop only.
class DedupSession : public std::enable_shared_from_this<DedupSession> {
 public:
  DedupSession(proto::Gang gang, vault::Vault& vault, rack::Member& member, RackPeers& peers,
               ArrivalsLog& arrivals_log, CacheBudget& cache_budget, StagingDisk& staging_disk,
               std::shared_ptr<SharedResidents> residents);  // null if the gang shares nothing
  // Lists the pages of the resident guests, and of the page cache and the logs that an earlier
  // daemon left for this gang. Large logs go on loading after it has returned.
  Task<> start();
  Task<> logs_loaded(Time deadline = Time::max());
  void stop();
  bool stopped() const { return stopped_; }

  const proto::Gang& gang() const { return gang_; }
  // From the ledger: the secrets of more tenants, or the adoption of its staging by a drain.
  void note_terms(const proto::Gang& terms);
  void withdraw(const proto::Gang::Withdrawal& withdrawal);  // it may be repeated
  bool is_sharing() const { return gang_.dedup() != proto::Gang::OFF; }
  page::Fingerprinter fingerprinter(std::string_view isolated_tenant, uint32_t attempt) const;
  // For a log that holds that tenant's pages: the contents of a frame of Kind::kRecord. Empty if
  // the tenant is not isolated.
  std::string record_of_secret(std::string_view isolated_tenant) const;
  RackPeers& peers() { return peers_; }
  const std::string& host() const { return member_.name(); }
  const std::string& rack() const { return member_.rack(); }
  ArrivalsLog& arrivals_log() { return arrivals_log_; }
  page::FingerprintPredictor& fingerprint_predictor() { return fingerprint_predictor_; }
  LocalPageStore& store() { return store_; }
  PageCache& cache() { return *cache_; }
  IndexClient& client() { return client_; }
  IndexServer& server();
  Bypass& bypass() { return *bypass_; }
  const std::shared_ptr<replication::Writer>& writer();
  std::shared_ptr<vault::Log> staging_log();  // the one that takes new pages
  Task<> sweep_staged();                      // it logs a failure
  // What its staging takes on this host, which also indexes and records its neighbours' pages.
  uint64_t staging_memory();
  RecordWriter& records();
  void flush_records() {
    if (records_) records_->flush();
  }
  // Null unless this session writes that log, and has nothing to add just now. Even a move that is
  // ending may add to it, and its mirrors would then be behind again.
  const replication::Writer* idle_writer_of(const vault::Log& log) const;
  // Each transfer to this host holds one, since it may append to the log until it has gone.
  std::shared_ptr<const void> receiving() const { return receiving_; }
  InFlightPages& in_flight() { return in_flight_; }

  // Takes in a frame of Kind::kRecord that another daemon wrote. Throws as Log::unpack() does.
  Task<> read_record(std::shared_ptr<vault::Log> log, vault::Extent extent);

  // Optional. Adds the chunks of local files that this host has, for a shard that is rebuilt.
  std::function<void(size_t shard, proto::ShardContents&)> list_chunks;

  // Neighbours' calls.
  proto::ShardContents list_shards(const proto::ListShards& request);
  Task<net::WithPayload<proto::Fetched>> fetch(
      const proto::Fetch& request,
      const net::Connection& connection);  // a permitted one

 private:
  // The fetches of one neighbour.
  struct Asker {
    Semaphore turn;
    size_t bytes_being_read = 0;
  };

  Task<std::shared_ptr<void>> wait_for_room(const net::Connection& connection, size_t bytes);
  Task<> open_cache();
  void note_record(const vault::Frame::Contents& contents);
  Task<> load_logs(std::vector<std::shared_ptr<vault::Log>> logs);

  proto::Gang gang_;
  vault::Vault& vault_;
  rack::Member& member_;
  RackPeers& peers_;
  ArrivalsLog& arrivals_log_;
  StagingDisk& staging_disk_;
  bool stopped_ = false;
  bool loading_ = false;
  bool has_withdrawn_own_move_ = false;
  CondVar loaded_;
  const std::shared_ptr<PageCache> cache_;
  const std::shared_ptr<SharedResidents> residents_;
  LocalPageStore store_{*cache_, residents_ ? &residents_->of_host() : nullptr};
  page::FingerprintPredictor fingerprint_predictor_;
  const std::shared_ptr<Bypass> bypass_ = std::make_shared<Bypass>(peers_, gang_.id());
  IndexClient client_{peers_, gang_.id(),
                      [this](const proto::Claim& claim) { return server().claim(claim, host()); },
                      bypass_.get()};
  std::shared_ptr<IndexServer> server_;
  std::shared_ptr<replication::Writer> writer_;
  std::shared_ptr<RecordWriter> records_;
  uint64_t staged_for_rack_ = 0;  // bytes of the index and the records, until a drain adds to them
  InFlightPages in_flight_;
  const std::shared_ptr<const void> receiving_ = std::make_shared<bool>();
  // Fetches that hold pages in memory. A paused guest's do not wait behind the others.
  Semaphore serving_{32};
  Semaphore serving_urgent_{32};
  std::map<std::string, Asker> askers_;
  size_t bytes_being_read_ = 0;  // for all of those
};

}  // namespace gangway::dedup
