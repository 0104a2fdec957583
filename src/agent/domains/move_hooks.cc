#include "agent/domains/move_hooks.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/command.h"
#include "base/lists.h"
#include "base/names.h"
#include "base/pool.h"
#include "ledger/rules/uncommitted.h"

namespace gangway::agent {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPollInterval = 250ms;
// A host whose disk is full cannot report that a domain has stopped.
constexpr Duration kMaxWaitForReportOfStop = 10s;

std::vector<std::string> environment_of(const proto::HookedMove& move, const std::string& source) {
  return {"GANGWAY_GUEST=" + move.guest(),
          "GANGWAY_DOMAIN=" + move.domain(),
          "GANGWAY_UUID=" + move.uuid(),
          "GANGWAY_SOURCE=" + source,
          "GANGWAY_DESTINATION=" + move.destination(),
          "GANGWAY_DRAIN=" + move.drain(),
          fmt::format("GANGWAY_MOVE={:016x}", move.id())};
}

Path file_of(const Path& directory, uint64_t move) {
  return directory / fmt::format("{:016x}", move);
}

void remove_note(const Path& note) {
  std::error_code ignored;
  fs::remove(note, ignored);
}

// A hook that outlived its daemon would have no timeout, and could act after the next daemon's.
CommandResult run_hook(const std::vector<std::string>& command,
                       std::vector<std::string> environment, Duration timeout) {
  if (command.empty() || !can_run(command[0]))
    return {.output = "it cannot be run: there is no such program, or it is not executable"};
  return run_command(command, std::move(environment), timeout, IfWeDie::kKill);
}

}  // namespace

bool can_run(const std::string& program) {
  if (Path(program).has_parent_path()) return ::access(program.c_str(), X_OK) == 0;
  const char* path = std::getenv("PATH");
  const std::vector<std::string> folders = absl::StrSplit(path != nullptr ? path : "", ':');
  return std::ranges::any_of(folders,
                             [&](auto& folder) { return can_run(folder + "/" + program); });
}

MoveHooks::MoveHooks(HookSettings settings, const Path& data_dir, const Path& run_dir,
                     ledger::FencedLedgerClient& ledger, const LocalGuests& guests)
    : settings_(std::move(settings)),
      directory_(data_dir / "hooks"),
      spare_directory_(run_dir / "hooks"),
      ledger_(ledger),
      guests_(guests) {
  if (settings_.after_move.empty()) return;
  for (const Path& directory : {directory_, spare_directory_}) {
    try {
      if (fs::create_directories(directory)) sync_directory(directory.parent_path());
      for (const auto& entry : fs::directory_iterator(directory)) {
        proto::HookedMove move;
        if (move.ParseFromString(read_file(entry)) &&
            entry.path() == file_of(directory, move.id())) {
          pending_[move.id()] = move;
        }
      }
    } catch (const std::runtime_error& error) {
      // A domain may be paused here, and waiting for this daemon.
      spdlog::error("the hooks of earlier moves must wait for another start: {}", error.what());
    }
  }
}

void MoveHooks::start() {
  for (const auto& [id, move] : std::map(pending_)) note_ended(id);
}

Task<std::string> MoveHooks::before_move(proto::MoveOrder order, proto::LibvirtDomain domain) {
  proto::HookedMove move;
  move.set_id(order.id());
  move.set_drain(order.gang());
  move.set_guest(order.guest());
  move.set_destination(order.destination());
  move.set_domain(domain.name());
  move.set_uuid(domain.uuid());
  co_await ended_.until([&] { return !has(pending(), move.guest()); });
  if (!settings_.after_move.empty()) {
    co_await write_note(move);
    pending_[move.id()] = move;
  }
  if (settings_.before_move.empty()) co_return "";
  const Semaphore::Permit permit = co_await running_.acquire();
  const CommandResult result = co_await blocking().run([&] {
    return run_hook(settings_.before_move, environment_of(move, ledger_.self().host),
                    settings_.timeout);
  });
  if (result.status == 0) co_return "";
  co_return "its host's before_move hook refused: " + printable(result.output);
}

std::string MoveHooks::foresee_veto() const {
  if (settings_.before_move.empty() || can_run(settings_.before_move[0])) return "";
  return fmt::format("its host's before_move hook {} cannot be run", settings_.before_move[0]);
}

void MoveHooks::note_ended(uint64_t move) {
  const auto found = pending_.find(move);
  if (found != pending_.end()) spawn("running a hook", after_move(found->second));
}

// The record says so only after the move has ended.
bool MoveHooks::has_stopped_here(const proto::GuestRecord& record) const {
  if (record.owner() != ledger_.self().host || record.boot_id() != ledger_.self().boot_id ||
      record.state() != proto::GuestRecord::RUNNING || record.has_move() ||
      guests_.unadopted().contains(record.definition().name())) {
    return false;
  }
  const auto instance = guests_.domain(record.definition().libvirt().uuid());
  return !instance || !instance->vmm().is_alive();
}

Task<> MoveHooks::after_move(proto::HookedMove move) {
  std::optional<proto::GuestRecord> record;
  for (Time stopped_since = Time::max();; co_await sleep(kPollInterval)) {
    record = co_await ledger_.retry_until_answered(ledger::confirm_request(move.guest()));
    if (!record) break;
    const bool is_arriving =
        ledger::awaits_arrival(*record) && record->uncommitted().move().id() == move.id();
    if (record->move().id() == move.id() || is_arriving) continue;
    if (!has_stopped_here(*record)) break;
    stopped_since = std::min(stopped_since, now());
    if (now() - stopped_since < kMaxWaitForReportOfStop) continue;
    record.reset();
    break;
  }
  // A domain is never given back after its arrival, so the hook need not wait for the commit.
  const std::string host = record ? record->owner() : "";
  const std::string& self = ledger_.self().host;
  std::vector<std::string> environment = environment_of(move, self);
  environment.push_back("GANGWAY_HOST=" + host);
  environment.push_back(fmt::format("GANGWAY_OUTCOME={}", host.empty()   ? "stopped"
                                                          : host == self ? "stayed"
                                                                         : "moved"));
  const Semaphore::Permit permit = co_await running_.acquire();
  const CommandResult result = co_await blocking().run([&] {
    CommandResult ran = run_hook(settings_.after_move, environment, settings_.timeout);
    remove_note(file_of(spare_directory_, move.id()));
    return ran;
  });
  // A note that stays makes the next daemon run the hook once more.
  const std::function<void()> remove = [note = file_of(directory_, move.id())] {
    remove_note(note);
  };
  co_await try_await(on_disk(remove));
  pending_.erase(move.id());
  ended_.notify();
  if (result.status == 0) co_return;
  spdlog::error("the after_move hook failed: {}: guest={} move={:016x}", printable(result.output),
                move.guest(), move.id());
}

std::vector<std::string> MoveHooks::pending() const {
  std::vector<std::string> guests;
  guests.reserve(pending_.size());
  for (const auto& [id, move] : pending_) guests.push_back(move.guest());
  return guests;
}

// A host whose disk has died is one that must be drained.
Task<> MoveHooks::write_note(proto::HookedMove move) {
  const std::string text = move.SerializeAsString();
  const std::function<void()> write = [note = file_of(directory_, move.id()), text] {
    replace_file(note, text);
  };
  const auto error = co_await try_await(on_disk(write));
  if (!error) co_return;
  spdlog::warn("the after_move hook may not run if this host restarts first: {}: guest={}",
               error->what(), move.guest());
  co_await blocking().run(
      [&] { replace_unsynced_file(file_of(spare_directory_, move.id()), text); });
}

Task<> MoveHooks::on_disk(std::function<void()> work) {
  return disk_->unless_hung(vault::Disk::kWrite, [this, work = std::move(work)] {
    return disk_->run(vault::Disk::kWrite, work);
  });
}

}  // namespace gangway::agent
