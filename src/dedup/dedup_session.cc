#include "dedup/dedup_session.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "base/memory_limit.h"
#include "dedup/tenant_secrets.h"
#include "ledger/rules/proofs.h"
#include "page/compression.h"

namespace gangway::dedup {
namespace {

// The rack's index waits for start(), and so do all its moves. It can do without the rest of a
// large log, because the log's other replica announces the same pages, and the servers ask again
// later.
constexpr Duration kMaxWaitForLogs = 1s;
// Staged pages have no other replica. This is half of what a call waits for its reply.
constexpr Duration kMaxWaitForStaged = 30s;
// Inside a rack, compressing a page costs more CPU than sending the bytes that it saves. So pages
// go plain until replies wait this long for the link.
constexpr Duration kMaxQueueDelay = 20ms;
constexpr size_t kMaxUnsent = 64 * kMiB;  // to one neighbour
// Stands for the guests whose pages an earlier daemon has left in the page cache. Nothing says
// which move brought them, so any withdrawal of a move to this host is theirs too.
constexpr ResidentId kEarlierDaemon = std::numeric_limits<ResidentId>::max();

}  // namespace

proto::ShardContents list_some_shards(
    const proto::ListShards& request,
    const std::function<void(size_t shard, proto::ShardContents&)>& list) {
  constexpr int kFingerprintsInReply = 200'000;
  proto::ShardContents reply;
  for (const uint32_t shard : request.shards()) {
    if (shard >= kShards) throw Error(Error::kInvalid, "there is no shard {}", shard);
    if (reply.stored_size() + reply.resident_size() >= kFingerprintsInReply) break;
    list(shard, reply);
    reply.set_shards(reply.shards() + 1);
  }
  return reply;
}

DedupSession::DedupSession(proto::Gang gang, vault::Vault& vault, rack::Member& member,
                           RackPeers& peers, ArrivalsLog& arrivals_log, CacheBudget& cache_budget,
                           StagingDisk& staging_disk, std::shared_ptr<SharedResidents> residents)
    : gang_(std::move(gang)),
      vault_(vault),
      member_(member),
      peers_(peers),
      arrivals_log_(arrivals_log),
      staging_disk_(staging_disk),
      cache_(std::make_shared<PageCache>(
          cache_budget, gang_.id(), [this] { return writer()->start_unsynced(vault_, gang_); })),
      residents_(std::move(residents)) {}

Task<> DedupSession::start() {
  if (const auto error = co_await try_await(open_cache()))
    spdlog::warn("opening the page cache: {} (drain={})", error->what(), gang_.id());
  if (gang_.dedup() == proto::Gang::OFF) co_return;
  co_await residents_->of_host().refresh();
  auto logs = vault_.logs();
  std::erase_if(logs, [&](const auto& log) { return log->gang() != gang_.id(); });
  if (!logs.empty()) {
    loading_ = true;
    spawn("loading logs", [self = shared_from_this(), logs] { return self->load_logs(logs); });
    const Duration most =
        staging_disk_.has_logs_of(gang_.id()) ? kMaxWaitForStaged : kMaxWaitForLogs;
    co_await loaded_.until([&] { return !loading_; }, now() + most);
  }
  if (gang_.dedup() == proto::Gang::RACK && !stopped_) server();
}

Task<> DedupSession::open_cache() {
  constexpr Duration kMaxWaitForKey = 5s;
  // The rack's index waits meanwhile.
  const auto unlock = [&]() -> Task<> {
    const Time end = now() + kMaxWaitForKey;
    while (const auto error =
               co_await try_await(replication::unlock(vault_, member_.ledger(), gang_.id()))) {
      if (now() >= end) throw Error(*error);
      co_await peers_.back_off();
    }
  };
  co_await cache_->open(
      unlock, [&](vault::Extent frame, const vault::Frame::Label& label) -> Task<> {
        if (label.kind == vault::Kind::kRecord) {
          note_record(co_await cache_->unpack(frame, Priority::kNormal));
        } else if (is_sharing()) {
          co_await store_.in_memory().add(kEarlierDaemon, {{label.fingerprints, {}, frame}});
        }
      });
}

Task<> DedupSession::load_logs(std::vector<std::shared_ptr<vault::Log>> logs) {
  while (!stopped_ &&
         co_await try_await(replication::unlock(vault_, member_.ledger(), gang_.id()))) {
    co_await peers_.back_off();
  }
  const Time began = now();
  size_t frames = 0;
  for (const auto& log : logs) {
    if (stopped_) break;
    const bool is_staged = staging_disk_.owns(*log);
    std::vector<vault::Extent> records;
    const auto add = [&](vault::Extent extent, const vault::Frame::Label& label) {
      ++frames;
      if (label.kind == vault::Kind::kRecord) {
        records.push_back(extent);
      } else if (is_staged) {
        store_.staged().add(log, extent, share_fingerprints(label.fingerprints));
      } else {
        store_.add_other(log, extent, label);
      }
    };
    if (const auto error = co_await try_await(log->list(add))) {
      spdlog::debug("listing a log: {}", error->what());  // as when it has no frame on disk yet
    }
    co_await for_each_index(records.size(), vault::kFramesAtOnce, [&](size_t i) -> Task<> {
      Task<> read =
          is_staged ? store_.staged().read_note(log, records[i]) : read_record(log, records[i]);
      co_await try_await(std::move(read));
    });
  }
  co_await store_.staged().check_notes();
  if (now() > began + kMaxWaitForLogs) {
    spdlog::info("listed {} frames of the vault in {} (drain={})", frames,
                 format_duration(now() - began), gang_.id());
  }
  loading_ = false;
  loaded_.notify();
}

Task<> DedupSession::logs_loaded(Time deadline) {
  co_await loaded_.until([&] { return !loading_; }, deadline);
}

void DedupSession::stop() {
  stopped_ = true;
  if (server_) server_->stop();
  bypass_->stop();
  flush_records();
  if (writer_) writer_->stop();
  cache_->stop();
}

page::Fingerprinter DedupSession::fingerprinter(std::string_view isolated_tenant,
                                                uint32_t attempt) const {
  return fingerprinter_of(gang_, isolated_tenant, attempt);
}

// The ledger stops telling a secret when the tenant's moves have ended, but their pages stay here.
void DedupSession::note_terms(const proto::Gang& terms) {
  if (gang_.is_staging() && !terms.is_staging()) {
    proto::Gang staging = std::exchange(gang_, terms);
    gang_.mutable_tenant_secrets()->swap(*staging.mutable_tenant_secrets());
  }
  for (const auto& [tenant, secret] : terms.tenant_secrets())
    (*gang_.mutable_tenant_secrets())[tenant] = secret;
}

std::string DedupSession::record_of_secret(std::string_view isolated_tenant) const {
  const auto secret = gang_.tenant_secrets().find(std::string(isolated_tenant));
  if (secret == gang_.tenant_secrets().end()) return "";
  proto::CoreTransfers record;
  record.mutable_tenant_secrets()->insert(*secret);
  return record.SerializeAsString();
}

void DedupSession::withdraw(const proto::Gang::Withdrawal& withdrawal) {
  const auto may_hold_its_pages = [gang = gang_.id(), host = withdrawal.destination()](auto log) {
    return ledger::is_log_of(log, gang, host);
  };
  if (withdrawal.destination() == host() && !std::exchange(has_withdrawn_own_move_, true))
    store_.note_move(MoveId{withdrawal.move()}, kEarlierDaemon);
  store_.withdraw(MoveId{withdrawal.move()}, may_hold_its_pages);
}

IndexServer& DedupSession::server() {
  if (stopped_) throw Error(Error::kConflict, "the drain is over");
  if (!server_) {
    server_ = std::make_shared<IndexServer>(peers_, gang_.id(),
                                            residents_ ? residents_->of_rack() : nullptr);
    server_->start();
    bypass_->start();
  }
  return *server_;
}

const std::shared_ptr<replication::Writer>& DedupSession::writer() {
  if (stopped_) throw Error(Error::kConflict, "the drain is over");
  if (!writer_) writer_ = replication::Writer::start(vault_, member_, gang_);
  return writer_;
}

std::shared_ptr<vault::Log> DedupSession::staging_log() {
  if (stopped_) throw Error(Error::kConflict, "the staging is over");
  return store_.staged().open_log([&] { return staging_disk_.new_log(gang_.id()); });
}

Task<> DedupSession::sweep_staged() {
  co_await logs_loaded();
  if (const auto error =
          co_await try_await(store_.staged().sweep([this] { return staging_log(); })))
    spdlog::warn("erasing staged pages: {} (drain={})", error->what(), gang_.id());
}

uint64_t DedupSession::staging_memory() {
  if (member_.is_staging(gang_.id())) {
    staged_for_rack_ =
        store_.core_transfers().bytes() + (server_ ? server_->index().memory_of_arrivals() : 0);
  }
  return store_.staged().memory_bytes() + staged_for_rack_;
}

RecordWriter& DedupSession::records() {
  if (!records_) records_ = std::make_shared<RecordWriter>(writer());
  return *records_;
}

Task<> DedupSession::read_record(std::shared_ptr<vault::Log> log, vault::Extent extent) {
  note_record(co_await log->unpack(extent, Priority::kNormal));
}

void DedupSession::note_record(const vault::Frame::Contents& contents) {
  constexpr size_t kMaxSecrets = 1024;  // a hostile neighbour must not slow every fetch down
  RecordWriter::Record record = RecordWriter::read(contents);
  for (CoreTransfer& each : record.transfers) store_.core_transfers().add(std::move(each));
  for (const auto& [tenant, secret] : record.tenant_secrets) {
    if (gang_.tenant_secrets().size() < kMaxSecrets)
      gang_.mutable_tenant_secrets()->insert({tenant, secret});  // the ledger's word stands
  }
}

const replication::Writer* DedupSession::idle_writer_of(const vault::Log& log) const {
  if (receiving_.use_count() > 1) return nullptr;
  if (writer_ && writer_->log().get() == &log) return writer_.get();
  const replication::Writer* spilling = cache_->writer();
  return spilling != nullptr && spilling->log().get() == &log && cache_->has_spilled_all()
             ? spilling
             : nullptr;
}

proto::ShardContents DedupSession::list_shards(const proto::ListShards& request) {
  std::vector<bool> covered(kShards);
  proto::ShardContents reply = list_some_shards(request, [&](size_t shard, auto& into) {
    store_.list(shard, into);
    if (list_chunks) list_chunks(shard, into);
    covered[shard] = true;
  });
  reply.set_loading(loading_);
  for (const page::Fingerprint fingerprint : in_flight_.being_pulled()) {
    if (covered[shard_of(fingerprint)]) reply.add_stored(fingerprint);
  }
  return reply;
}

// A neighbour may have more memory than this host, or a slow link, and so ask for more than this
// host can hold. It always gets one reply at a time. The result holds the room.
Task<std::shared_ptr<void>> DedupSession::wait_for_room(const net::Connection& connection,
                                                        size_t bytes) {
  Asker& asker = askers_[connection.peer().name];
  const auto has_room = [&] {
    const size_t unsent = connection.whole_backlog();
    return unsent + asker.bytes_being_read == 0 ||
           unsent + bytes_being_read_ < queue_limit(kMaxUnsent);
  };
  const Semaphore::Permit turn = co_await asker.turn.acquire();
  while (!has_room()) co_await sleep(1ms);
  asker.bytes_being_read += bytes;
  bytes_being_read_ += bytes;
  co_return std::shared_ptr<void>(nullptr, [this, &asker, bytes](void*) {
    asker.bytes_being_read -= bytes;
    bytes_being_read_ -= bytes;
  });
}

Task<net::WithPayload<proto::Fetched>> DedupSession::fetch(const proto::Fetch& request,
                                                           const net::Connection& connection) {
  const std::string& caller = connection.peer().name;
  const std::span<const page::Fingerprint> fingerprints(request.fingerprints().data(),
                                                        request.fingerprints_size());
  net::WithPayload<proto::Fetched> reply;
  const auto fingerprinter = find_fingerprinter(gang_, request.seed());
  if (!fingerprinter) co_return reply;  // it has no page of that tenant
  IndexList wanted(fingerprints.size());
  std::iota(wanted.begin(), wanted.end(), 0);
  if (request.only_ask()) {
    for (const uint32_t i : wanted) {
      if (store_.has(fingerprints[i])) reply.body.add_which(i);
    }
    co_return reply;
  }

  if (!request.without_waiting())
    co_await in_flight_.wait_until_past(InFlightPages::Stage::kPulling, fingerprints);
  std::shared_ptr<void> room;
  if (!request.urgent()) room = co_await wait_for_room(connection, wanted.size() * kPageSize);
  const Semaphore::Permit pass = co_await (request.urgent() ? serving_urgent_ : serving_).acquire();
  const Priority priority = request.urgent() ? Priority::kUrgent : Priority::kNormal;
  bool damaged = false;
  std::vector<VerifiedPages> found =
      co_await store_.read(fingerprints, wanted, *fingerprinter, priority, damaged);
  reply.body.set_damaged(damaged);
  reply.body.set_lost_staged(store_.staged().has_lost_some() || store_.staged().dropped() > 0 ||
                             store_.has_withdrawn_some());
  const std::span<const page::Proof> proofs(request.proofs().data(), request.proofs_size());
  const page::Prover prover(*fingerprinter, request.source(), caller);
  for (VerifiedPages& pages : found) {
    for (const uint32_t i : pages.remove_unproven(proofs, prover)) reply.body.add_unproven(i);
    reply.body.mutable_which()->Add(pages.which.begin(), pages.which.end());
  }
  const bool is_link_short = connection.queue_delay() > kMaxQueueDelay ||
                             peers_.has_slow_link(caller) || peers_.has_slow_link(host());
  // The cheapest codec saves more in TLS and TCP than it costs, if the pages repay a job of their
  // own.
  constexpr size_t kLeastPacked = 64;
  const bool is_bulk =
      !request.urgent() && std::cmp_greater_equal(reply.body.which_size(), kLeastPacked);
  const page::Effort effort = request.compress() || is_link_short ? page::Effort::kQuick
                              : is_bulk                           ? page::Effort::kLeast
                                                                  : page::Effort::kNone;
  if (effort == page::Effort::kNone && found.size() == 1) {
    reply.payload = found[0].bytes;
    co_return reply;
  }
  const auto pack = [&] {
    if (found.size() == 1) return page::compress(found[0].bytes, effort);
    std::string together;
    for (const VerifiedPages& pages : found) together += as_text(pages.bytes.span());
    return page::compress(Buffer::copy_of(as_bytes(together)), effort);
  };
  reply.payload = co_await compute().run(pack, priority);
  co_return reply;
}

}  // namespace gangway::dedup
