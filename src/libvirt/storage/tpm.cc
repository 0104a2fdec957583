#include "libvirt/storage/tpm.h"

#include <fcntl.h>

#include "libvirt/connection/xml.h"
#include "libvirt/storage/identity.h"

namespace gangway::libvirt {

constexpr char kBackend[] = "devices/tpm/backend[@type='emulator']";

std::string with_lasting_tpm(const std::string& xml) {
  const pugi::xml_document copy = parse_xml(xml);
  pugi::xml_node backend = copy.child("domain").select_node(kBackend).node();
  if (!backend) return xml;
  backend.remove_attribute("persistent_state");
  backend.append_attribute("persistent_state") = "yes";
  return print_xml(copy.child("domain"));
}

bool has_emulated_tpm(pugi::xml_node domain) { return !!domain.select_node(kBackend); }

bool has_state_of_other_version(pugi::xml_node domain, pugi::xml_node running) {
  const auto folder_of = [](pugi::xml_node xml) {
    return Path(xml.select_node("devices/tpm/backend[@version='1.2']") ? "tpm1.2" : "tpm2");
  };
  return folder_of(domain) != folder_of(running) &&
         storage_identity(state_of_tpm(domain) / folder_of(domain));
}

Path state_of_tpm(pugi::xml_node domain) {
  const pugi::xml_attribute chosen =
      domain.select_node(kBackend).node().child("source").attribute("path");
  return chosen ? chosen.value() : Path(kTpms) / domain.child_value("uuid");
}

void sync_tree(const Path& state) {
  namespace fs = std::filesystem;
  const auto sync = [](const Path& path) {
    const auto type = fs::symlink_status(path).type();
    if (type == fs::file_type::regular || type == fs::file_type::directory)
      File::open(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK).sync();
  };
  if (fs::is_directory(state)) {
    for (const auto& entry : fs::recursive_directory_iterator(state)) sync(entry);
  }
  sync(state);
  sync(state.parent_path());
}

std::string identity_of_tpm(pugi::xml_node domain) {
  return domain.select_node(kBackend) ? storage_identity(state_of_tpm(domain)).value_or("") : "";
}

std::string why_tpm_is_unmovable(pugi::xml_node domain) {
  const std::string identity = identity_of_tpm(domain);
  return identity.empty() || is_local_storage(identity) ? "" : kSharedTpm;
}

}  // namespace gangway::libvirt
