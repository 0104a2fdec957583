#include "cli/definitions.h"

#include <set>

#include "base/config_table.h"
#include "definition/qemu.h"

namespace gangway::cli {
namespace {

using Field = google::protobuf::FieldDescriptor;

// The keys of a kind of guest are the fields of its message, so that the .proto defines both.
void fill(google::protobuf::Message& message, const ConfigTable& table) {
  const google::protobuf::Reflection* reflection = message.GetReflection();
  for (const std::string& key : table.keys()) {
    const Field* field = message.GetDescriptor()->FindFieldByName(key);
    if (field == nullptr) table.reject(key, "unknown key");
    const Field::Type type = field->type();
    if (type == Field::TYPE_STRING && field->is_repeated()) {
      for (const std::string& text : table.texts(key)) reflection->AddString(&message, field, text);
    } else if (type == Field::TYPE_STRING) {
      reflection->SetString(&message, field, table.text(key));
    } else if (type == Field::TYPE_MESSAGE && field->is_repeated()) {
      for (const ConfigTable& item : table.tables(key)) {
        fill(*reflection->AddMessage(&message, field), item);
      }
    } else if (type == Field::TYPE_MESSAGE) {
      fill(*reflection->MutableMessage(&message, field), table.table(key));
    } else if (type == Field::TYPE_BOOL) {
      reflection->SetBool(&message, field, table.flag(key));
    } else {
      GANGWAY_CHECK(type == Field::TYPE_UINT32 && !field->is_repeated());
      reflection->SetUInt32(&message, field, table.integer(key, 0, UINT32_MAX));
    }
  }
}

api::NewVm read_definition(const ConfigTable& table) {
  table.allow_only(
      {"name", "host", "rack", "memory", "tenant", "isolated", "group", "emulated", "qemu"});
  api::NewVm vm;
  proto::GuestDefinition& definition = *vm.mutable_definition();
  definition.set_name(table.name("name"));
  definition.set_memory_bytes(table.size("memory", kPageSize));
  if (definition.memory_bytes() % kPageSize != 0) table.reject("memory", "must be whole pages");
  if (table.has("host")) vm.set_host(table.name("host"));
  if (table.has("rack")) vm.set_rack(table.name("rack"));
  if (table.has("tenant")) definition.set_tenant(table.name("tenant"));
  if (table.has("group")) definition.set_group(table.name("group"));
  if (table.has("isolated")) definition.set_isolated(table.flag("isolated"));
  if (definition.isolated() && !table.has("tenant")) table.reject("isolated", "needs a tenant");

  if (table.has("emulated") == table.has("qemu")) {
    table.reject("qemu", "a guest needs either this table or `emulated`");
  }
  if (table.has("qemu")) {
    fill(*definition.mutable_qemu(), table.table("qemu"));
    definition::add_qemu_defaults(definition);
    table.check_value("qemu", [&] { definition::check_qemu(definition); });
  }
  if (table.has("emulated")) fill(*definition.mutable_emulated(), table.table("emulated"));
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
