#include "move/recovery.h"

#include <spdlog/spdlog.h>

#include "move/verification.h"

namespace gangway::move {

constexpr int kMaxPauseReports = 30;
constexpr char kOwedCheck[] = "owed-check";  // has an UncommittedMove

Task<> check_after_restart(ledger::FencedLedgerClient& ledger, proto::GuestRecord record,
                           std::shared_ptr<guest::LocalGuest> paused,
                           std::optional<uint64_t> on_disks) {
  const std::string& guest = record.definition().name();
  const proto::UncommittedMove& move = record.uncommitted();
  if (move.move().source_check() != proto::MoveRecord::NO_CHECK && !on_disks) co_return;
  const bool can_check = paused && move.device_state_digest().size() == sizeof(page::Digest);
  proto::ChangeGuest change =
      ledger::checked_request(guest, MoveId{move.move().id()},
                              can_check ? proto::MoveRecord::CHECKED : proto::MoveRecord::SKIPPED);
  const bool differs = can_check && !co_await matches_root(*paused, move);
  // The daemon's end has taken the tracking that could tell harmless writes from others.
  const bool is_unknown = differs && paused->vmm().departure().writes_after_saving();
  uint64_t pages = on_disks.value_or(0);
  if (differs && !is_unknown) {
    spdlog::error("a broken promise: the paused instance differs from what was sent: guest={}",
                  guest);
    ++pages;  // a root does not tell how many differ
  }
  if (is_unknown || (!differs && !on_disks && record.definition().libvirt().has_local_disks()))
    change.mutable_checked()->set_check(proto::MoveRecord::SKIPPED);
  if (pages > 0)
    change.mutable_checked()->mutable_stats()->mutable_pause()->set_pages_wrongly_unread(pages);
  co_await ledger.retry_until_answered(change);
}

void note_owed_check(const Path& directory, uint64_t move, const page::Digest& root,
                     const page::Digest& device_state) {
  proto::UncommittedMove note;
  note.mutable_move()->set_id(move);
  note.set_root(std::string(as_text(root.bytes)));
  note.set_device_state_digest(std::string(as_text(device_state.bytes)));
  try {
    replace_unsynced_file(directory / kOwedCheck, note.SerializeAsString());
  } catch (const std::exception& error) {
    spdlog::warn("noting a move's root: {}", error.what());
  }
}

void forget_owed_check(const Path& directory) {
  std::error_code ignored;
  std::filesystem::remove(directory / kOwedCheck, ignored);
}

Task<> make_owed_check(ledger::FencedLedgerClient& ledger,
                       std::shared_ptr<guest::LocalGuest> paused, Path directory,
                       std::optional<uint64_t> on_disks) {
  if (!std::filesystem::exists(directory / kOwedCheck) || !paused->vmm().is_alive()) co_return;
  proto::GuestRecord record;
  *record.mutable_definition() = paused->definition();
  if (!record.mutable_uncommitted()->ParseFromString(read_file(directory / kOwedCheck))) co_return;
  // The note may be of an aborted move, after which the guest ran on.
  const auto pause = PauseNote::read(directory);
  if (pause && pause->move == record.uncommitted().move().id() && pause->ended == Time::max())
    co_await check_after_restart(ledger, record, paused, on_disks);
  forget_owed_check(directory);
}

Task<> report_outlasting_pause(ledger::Client& ledger, const guest::LocalGuest& instance,
                               Path directory) {
  const auto note = PauseNote::read(directory);
  if (!note || note->move == move_that_made(instance.instance())) co_return;  // its arrival's
  PauseNote::remove(directory);
  proto::ReportMoveStats report;
  report.set_id(note->move);
  report.set_outlasting_pause_us(to_microseconds(std::max<Duration>(note->length(), 1us)));
  report.set_pause_end_unseen(note->is_end_unseen);
  // The first try holds the guest's next move up, and so the end of its drain.
  if (!co_await try_await(ledger.send_stats(report))) co_return;
  spawn("reporting a pause of " + instance.name(), [&ledger, report]() -> Task<> {
    for (int tries = 0; tries < kMaxPauseReports; ++tries, co_await sleep(1s)) {
      if (!co_await try_await(ledger.send_stats(report))) break;
    }
  });
}

}  // namespace gangway::move
