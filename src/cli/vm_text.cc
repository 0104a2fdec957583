#include "cli/vm_text.h"

#include <absl/strings/ascii.h>

#include "base/units.h"
#include "cli/text.h"

namespace gangway::cli {
namespace {

std::string or_dash(const std::string& text) { return text.empty() ? "-" : text; }

}  // namespace

// Why a guest does not run matters more than its move.
std::string note_on(const api::Vm& vm) {
  const bool is_urgent = vm.state() != "running" || vm.kind() == "libvirt";
  if (is_urgent && !vm.last_error().empty()) return vm.last_error();
  if (!vm.note().empty()) return vm.note();
  if (!vm.destination().empty()) return "moving to " + vm.destination();
  if (vm.uncommitted_source().empty()) {
    return vm.last_error().empty() && !vm.unmovable().empty() ? "cannot move: " + vm.unmovable()
                                                              : vm.last_error();
  }
  return fmt::format("its move from {} is not committed yet", vm.uncommitted_source());
}

// Only emulated guests have epochs and images.
std::string describe_vms(const api::AllVms& list) {
  if (std::ranges::count(list.vms(), "emulated", &api::Vm::kind) > 0) {
    Columns columns({"GUEST", "RACK", "HOST", "STATE", "EPOCH", "MEMORY", "IMAGE ON", "NOTE"});
    for (const api::Vm& vm : list.vms()) {
      columns.add({vm.name(), vm.rack(), vm.host(), vm.state(), std::to_string(vm.epoch()),
                   format_bytes(vm.memory_bytes()), or_dash(joined(vm.image_hosts(), ",")),
                   note_on(vm)});
    }
    return columns.text();
  }
  Columns columns({"GUEST", "RACK", "HOST", "STATE", "VCPUS", "MEMORY", "TENANT", "GROUP", "NOTE"});
  for (const api::Vm& vm : list.vms()) {
    columns.add({vm.name(), vm.rack(), vm.host(), vm.state(),
                 vm.vcpus() > 0 ? std::to_string(vm.vcpus()) : "?", format_bytes(vm.memory_bytes()),
                 or_dash(vm.tenant()), or_dash(vm.group()), note_on(vm)});
  }
  return columns.text();
}

std::string describe_vm(const api::VmDetails& details) {
  const api::Vm& vm = details.vm();
  Columns facts;
  const auto add = [&](const char* name, const std::string& value) {
    if (!value.empty()) facts.add({name, value});
  };
  add("Guest", fmt::format("{} ({})", vm.name(), vm.kind()));
  add("UUID", vm.uuid());
  add("State", vm.state());
  add("Host", fmt::format("{} in {}", vm.host(), vm.rack()));
  add("Memory", format_bytes(vm.memory_bytes()));
  if (vm.vcpus() > 0) add("vCPUs", std::to_string(vm.vcpus()));
  add("Tenant", vm.tenant() + (vm.isolated() ? ", isolated" : ""));
  add("Group", vm.group());
  add("Image on", joined(vm.image_hosts()));
  add("Note", note_on(vm));
  const std::string removed =
      details.may_lack_older_moves()
          ? "Its moves in drains that `gangway drains list` no longer has are not shown.\n"
          : "";
  if (details.moves().empty()) return facts.text() + removed;
  Columns moves({"WHEN", "DRAIN", "FROM", "TO", "OUTCOME", "NOTE"});
  for (const proto::MoveRecord& move : details.moves()) {
    moves.add({local_time(move.decided_unix_ms()), move.gang(), move.source(), move.destination(),
               absl::AsciiStrToLower(proto::MoveRecord::Outcome_Name(move.outcome())),
               move.reason()});
  }
  return facts.text() + "\n" + moves.text() + removed;
}

}  // namespace gangway::cli
