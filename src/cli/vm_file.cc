#include "cli/vm_file.h"

#include <set>

#include "base/config_table.h"

namespace gangway::cli {
namespace {

api::NewVm read_definition(const ConfigTable& table) {
  table.allow_only({"name", "host", "rack", "memory", "tenant", "isolated", "group", "emulated"});
  api::NewVm vm;
  proto::GuestDefinition& definition = *vm.mutable_definition();
  definition.set_name(table.name("name"));
  definition.set_memory_bytes(table.size("memory", kPageSize));
  if (definition.memory_bytes() % kPageSize != 0) table.reject("memory", "must be whole pages");
  if (table.has("host")) vm.set_host(table.name("host"));
  if (table.has("rack")) vm.set_rack(table.name("rack"));
  if (table.has("tenant")) definition.set_tenant(table.name("tenant"));
  if (table.has("group")) definition.set_group(table.name("group"));
  // Isolation is off by default: see --isolated in commands/vm.cc, and journal/names.md.
  if (table.has("isolated")) definition.set_isolated(table.flag("isolated"));
  if (definition.isolated() && !table.has("tenant")) table.reject("isolated", "needs a tenant");

  if (!table.has("emulated")) {
    table.reject("emulated",
                 "is missing. A real guest is defined in libvirt, and Gangway finds it");
  }
  const ConfigTable emulated = table.table("emulated");
  emulated.allow_only({"arguments"});
  proto::EmulatedGuest& kind = *definition.mutable_emulated();
  if (!emulated.has("arguments")) return vm;
  for (const std::string& argument : emulated.texts("arguments")) kind.add_arguments(argument);
  return vm;
}

}  // namespace

std::vector<api::NewVm> read_definitions(const Path& file) {
  const ConfigTable root = ConfigTable::load(file);
  root.allow_only({"vm"});
  std::vector<api::NewVm> vms;
  std::set<std::string> names;
  if (!root.has("vm")) return vms;
  for (const ConfigTable& table : root.tables("vm")) {
    vms.push_back(read_definition(table));
    if (!names.insert(table.name("name")).second) table.reject("name", "is used twice");
  }
  return vms;
}

}  // namespace gangway::cli
