#include "move/commit.h"

#include <spdlog/spdlog.h>

#include "vault/unwritten.h"

namespace gangway::move {
namespace {

using ledger::RunDecision;
using proto::MoveRecord;

// Returns the hosts that have synced it.
Task<std::vector<std::string>> sync_image(const guest::LocalGuest& local_guest,
                                          replication::ImageBuilder& image, const Path& directory) {
  try {
    std::vector<std::string> hosts = co_await image.sync();
    vault::remove_unwritten(directory);
    co_return hosts;
  } catch (const Error& error) {
    spdlog::warn("the image must be saved by repair: {}: guest={}", error.what(),
                 local_guest.name());
    co_return std::vector<std::string>();
  }
}

Task<> report_synced(ledger::FencedLedgerClient& ledger, const guest::LocalGuest& local_guest,
                     const std::vector<std::string>& hosts) {
  co_await ledger.retry_until_answered(ledger::synced_request(
      ledger.self(), local_guest.name(), move_that_made(local_guest.instance()), hosts));
}

// Returns how many pages differ from what was sent. If any does, the pause's evidence was wrong.
Task<size_t> check_against_table(const guest::LocalGuest& local_guest,
                                 guest::MemoryVerifier& verifier) {
  if (verifier.doubt()) co_return 0;  // the pause has read them all
  const size_t differing = (co_await verifier.check_all()).size();
  if (differing > 0) {
    spdlog::error("a broken promise: {} pages that its pause did not read had changed: guest={}",
                  differing, local_guest.name());
  }
  co_return differing;
}

// The same, but a root does not tell how many pages differ.
Task<size_t> check_against_root(guest::LocalGuest& local_guest,
                                const proto::UncommittedMove& move) {
  const Semaphore::Permit permit = co_await local_guest.lock();
  const auto pages = guest::numbers_in({0, static_cast<PageNumber>(local_guest.pages())});
  co_await local_guest.rehash(pages, compute(), Priority::kNormal);
  const page::Digest root = co_await local_guest.table().root_with_digest(
      load<page::Digest>(as_bytes(move.device_state_digest()).data()), Priority::kNormal);
  if (as_text(root.bytes) == move.root()) co_return 0;
  spdlog::error("a broken promise: the paused instance differs from what was sent: guest={}",
                local_guest.name());
  co_return 1;
}

Task<RunDecision> report_checked(ledger::FencedLedgerClient& ledger,
                                 const guest::LocalGuest& local_guest, MoveId move,
                                 const proto::MoveStats& stats) {
  proto::ChangeGuest change =
      ledger::checked_request(local_guest.name(), move, MoveRecord::CHECKED);
  *change.mutable_checked()->mutable_stats() = stats;
  const auto record = co_await ledger.retry_until_answered(change);
  if (record && record->uncommitted().move().has_stats()) co_return RunDecision::kKeep;
  // The move may have ended before the report arrived.
  co_await report_stats(ledger, move, stats);
  const bool ended = record && ledger::may_run(*record, ledger.self(), local_guest.instance()) ==
                                   RunDecision::kEnd;
  co_return ended ? RunDecision::kEnd : RunDecision::kKeep;
}

}  // namespace

Task<bool> commit_at_destination(ledger::FencedLedgerClient& ledger,
                                 const guest::LocalGuest& local_guest,
                                 replication::ImageBuilder& image, Path directory) {
  const std::vector<std::string> hosts = co_await sync_image(local_guest, image, directory);
  const auto error = co_await try_await(report_synced(ledger, local_guest, hosts));
  co_return !error && !hosts.empty();
}

Task<RunDecision> commit_at_source(ledger::FencedLedgerClient& ledger,
                                   const guest::LocalGuest& local_guest,
                                   guest::MemoryVerifier& verifier, MoveId move,
                                   proto::MoveStats stats) {
  stats.mutable_pause()->set_pages_wrongly_unread(
      co_await check_against_table(local_guest, verifier));
  co_return co_await report_checked(ledger, local_guest, move, stats);
}

Task<> commit_at_restarted_source(ledger::FencedLedgerClient& ledger,
                                  const proto::GuestRecord& record,
                                  guest::LocalGuest* local_guest) {
  const proto::UncommittedMove& move = record.uncommitted();
  const bool can_check =
      local_guest != nullptr && move.device_state_digest().size() == sizeof(page::Digest);
  const size_t differing = can_check ? co_await check_against_root(*local_guest, move) : 0;
  proto::ChangeGuest change =
      ledger::checked_request(record.definition().name(), MoveId{move.move().id()},
                              can_check ? MoveRecord::CHECKED : MoveRecord::SKIPPED);
  if (differing > 0)
    change.mutable_checked()->mutable_stats()->mutable_pause()->set_pages_wrongly_unread(differing);
  co_await ledger.retry_until_answered(change);
}

Task<> report_stats(ledger::FencedLedgerClient& ledger, MoveId move, proto::MoveStats stats) {
  proto::ReportMoveStats entry;
  entry.set_id(move);
  *entry.mutable_stats() = std::move(stats);
  co_await try_await(ledger.unfenced().send_stats(entry));
}

}  // namespace gangway::move
