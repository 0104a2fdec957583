#include "agent/domains/move_hooks.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/command.h"
#include "base/file.h"
#include "base/names.h"
#include "base/pool.h"
#include "ledger/rules/upgrade.h"

namespace gangway::agent {
namespace {

std::vector<std::string> environment_of(const proto::MoveFile& move) {
  return {"GANGWAY_GUEST=" + move.guest().name(),
          "GANGWAY_DOMAIN=" + move.guest().libvirt().name(),
          "GANGWAY_UUID=" + move.guest().libvirt().uuid(),
          "GANGWAY_SOURCE=" + move.source(),
          "GANGWAY_DESTINATION=" + move.destination(),
          "GANGWAY_DRAIN=" + move.drain(),
          fmt::format("GANGWAY_MOVE={:016x}", move.move())};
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

Task<std::string> MoveHooks::before_move(proto::MoveFile move) {
  if (settings_.before_move.empty()) co_return "";
  const Semaphore::Permit permit = co_await running_.acquire();
  const CommandResult result = co_await blocking().run(
      [&] { return run_hook(settings_.before_move, environment_of(move), settings_.timeout); });
  if (result.status == 0) co_return "";
  co_return "its host's before_move hook refused: " + printable(result.output);
}

std::string MoveHooks::foresee_veto() const {
  if (settings_.before_move.empty() || can_run(settings_.before_move[0])) return "";
  return fmt::format("its host's before_move hook {} cannot be run", settings_.before_move[0]);
}

bool MoveHooks::runs_after(const proto::MoveFile& move) const {
  return !settings_.after_move.empty() && !ledger::is_of_upgrade(move);
}

Task<> MoveHooks::after_move(proto::MoveFile move, std::string host, std::string keeper) {
  if (!runs_after(move)) co_return;
  std::vector<std::string> environment = environment_of(move);
  const bool is_only_defined = host.empty() && move.guest().libvirt().is_shut_off();
  environment.push_back("GANGWAY_HOST=" + (is_only_defined ? keeper : host));
  environment.push_back(fmt::format("GANGWAY_OUTCOME={}", host.empty()            ? "stopped"
                                                          : host == move.source() ? "stayed"
                                                                                  : "moved"));
  const Semaphore::Permit permit = co_await running_.acquire();
  const CommandResult result = co_await blocking().run(
      [&] { return run_hook(settings_.after_move, environment, settings_.timeout); });
  if (result.status == 0) co_return;
  spdlog::error("the after_move hook failed: {}: guest={} move={:016x}", printable(result.output),
                move.guest().name(), move.move());
}

}  // namespace gangway::agent
