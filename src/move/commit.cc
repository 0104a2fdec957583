#include "move/commit.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "vault/unwritten.h"

namespace gangway::move {

Task<proto::Image> finish_image(vault::ImageBuilder& builder, std::string device_state,
                                Path directory) {
  const proto::Image image = co_await builder.finish(std::move(device_state));
  const auto frames = builder.unwritten();
  co_await blocking().run([&] { vault::save_unwritten(directory, frames); }, Priority::kUrgent);
  co_return image;
}

Task<bool> save_image(ledger::FencedLedgerClient& ledger, vault::ImageBuilder& builder,
                      const guest::LocalGuest& local_guest, Path directory) {
  std::vector<std::string> hosts;
  const auto sync = [&]() -> Task<> { hosts = co_await builder.sync(); };
  if (const auto error = co_await try_await(sync())) {
    spdlog::warn("the image must be saved by repair: {}: guest={}", error->what(),
                 local_guest.name());
  } else {
    vault::remove_unwritten(directory);
  }
  const auto tell = [&]() -> Task<> {
    co_await ledger.retry_until_answered(ledger::synced_request(
        ledger.self(), local_guest.name(), move_that_made(local_guest.instance()), hosts));
  };
  co_return !co_await try_await(tell()) && !hosts.empty();
}

Task<ledger::RunDecision> report_check(ledger::FencedLedgerClient& ledger,
                                       const guest::LocalGuest& local_guest, MoveId move,
                                       proto::MoveStats stats) {
  proto::ChangeGuest change =
      ledger::checked_request(local_guest.name(), move, proto::MoveRecord::CHECKED);
  *change.mutable_checked()->mutable_stats() = stats;
  const auto record = co_await ledger.retry_until_answered(change);
  if (record && record->uncommitted().move().has_stats()) co_return ledger::RunDecision::kKeep;
  // The move may have ended before the report arrived.
  co_await report_stats(ledger, move, std::move(stats));
  const bool ended = record && ledger::may_run(*record, ledger.self(), local_guest.instance()) ==
                                   ledger::RunDecision::kEnd;
  co_return ended ? ledger::RunDecision::kEnd : ledger::RunDecision::kKeep;
}

Task<> check_after_restart(ledger::FencedLedgerClient& ledger, const proto::GuestRecord& record,
                           guest::LocalGuest* local_guest) {
  const proto::UncommittedMove& uncommitted = record.uncommitted();
  const std::string& state_digest = uncommitted.device_state_digest();
  const bool can_check = local_guest != nullptr && state_digest.size() == sizeof(page::Digest);
  proto::ChangeGuest change =
      ledger::checked_request(record.definition().name(), MoveId{uncommitted.move().id()},
                              can_check ? proto::MoveRecord::CHECKED : proto::MoveRecord::SKIPPED);
  if (can_check) {
    const Semaphore::Permit permit = co_await local_guest->lock();
    std::vector<PageNumber> pages(local_guest->pages());
    std::iota(pages.begin(), pages.end(), 0);
    co_await local_guest->rehash(pages, compute(), Priority::kNormal);
    const page::Digest root = co_await local_guest->table().root_with_digest(
        load<page::Digest>(as_bytes(state_digest).data()), Priority::kNormal);
    if (as_text(root.bytes) != uncommitted.root()) {
      spdlog::error("a broken promise: the paused instance differs from what was sent: guest={}",
                    local_guest->name());
      // A root does not tell how many pages differ.
      change.mutable_checked()->mutable_stats()->mutable_pause()->set_pages_wrongly_unread(1);
    }
  }
  co_await ledger.retry_until_answered(change);
}

Task<> report_stats(ledger::FencedLedgerClient& ledger, MoveId move, proto::MoveStats stats) {
  proto::ReportMoveStats entry;
  entry.set_id(move);
  *entry.mutable_stats() = std::move(stats);
  co_await try_await(ledger.unfenced().send_stats(entry));
}

}  // namespace gangway::move
