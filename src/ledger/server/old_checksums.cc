#include "ledger/server/old_checksums.h"

#include "etcd/checksum.h"

namespace gangway::ledger {
namespace {

// Each record takes two keys of a transaction, and the lineage takes three.
constexpr size_t kRecordsAtOnce = (etcd::Transaction::kMaxKeys - 3) / 2;
// Between two transactions, since they count against the cap of a control host's rack.
constexpr Duration kPause = 100ms;

}  // namespace

void OldChecksums::note(const etcd::Client::Change& change) {
  const etcd::Entry& entry = change.entry;
  if (change.removed || entry.checksum == etcd::Entry::kInside) {
    if (old_.erase(entry.key) == 0) return;
    jobs_[entry.key] = {.record = change.removed ? 0 : entry.revision};
  } else {
    old_.insert(entry.key);
    if (entry.checksum == etcd::Entry::kApart) return;
    jobs_[entry.key] = {.record = entry.revision, .checksum = etcd::checksum_apart(entry)};
  }
  if (!std::exchange(is_writing_, true)) spawn("adding checksums to old records", write_all());
}

void OldChecksums::forget() {
  old_.clear();
  jobs_.clear();
}

Task<> OldChecksums::write_all() {
  for (; !jobs_.empty(); co_await sleep(kPause)) co_await try_await(write_some());
  is_writing_ = false;
}

Task<> OldChecksums::write_some() {
  std::map<std::string, Job> batch;
  etcd::Transaction transaction;
  for (const auto& [key, job] : jobs_) {
    if (batch.size() == kRecordsAtOnce) break;
    batch[key] = job;
    if (job.checksum) transaction.expect[key] = job.record;
    transaction.expect[etcd::checksum_key(key)] = job.found;
    transaction.writes[etcd::checksum_key(key)] = job.checksum;
  }
  etcd::Outcome outcome = co_await lineage_.transact(std::move(transaction));
  for (const auto& [key, job] : batch) {
    const auto queued = jobs_.find(key);
    if (queued == jobs_.end() || queued->second.record != job.record) continue;
    const etcd::Entry& found = outcome.found[etcd::checksum_key(key)];
    // A record that has changed is noted again. A checksum of this very revision is never replaced.
    const etcd::Entry& record = outcome.found[key];
    const bool is_needless =
        job.checksum ? record.revision != job.record || record.checksum == etcd::Entry::kApart
                     : found.revision == 0;
    if (outcome.succeeded || is_needless) {
      jobs_.erase(queued);
    } else {
      queued->second.found = found.revision;
    }
  }
}

}  // namespace gangway::ledger
