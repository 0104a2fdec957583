#include "libvirt/storage/kept_state.h"

#include <set>

#include "base/guarded_file.h"
#include "libvirt/connection/status.h"
#include "libvirt/storage/identity.h"
#include "libvirt/storage/state_files.h"
#include "libvirt/storage/tpm.h"
#include "libvirt/storage/variables_file.h"
#include "page/digest.h"

namespace gangway::libvirt {

namespace fs = std::filesystem;

constexpr char kStateOfSpare[] = ".spare-state";  // a note with DomainFiles

Path note_of(const std::string& uuid, const char* kind) { return Path(kCopies) / (uuid + kind); }

void remove_note(const std::string& uuid, const char* kind) {
  if (fs::exists(note_of(uuid, kind)) && fs::remove(note_of(uuid, kind))) sync_directory(kCopies);
}

// A copy is a folder that is named for its content. So none is overwritten by another, and a
// definition that is refused again and again does not fill the disk.
Path keep(const std::string& uuid, const std::map<std::string, std::string>& files) {
  std::string all;
  for (const auto& [name, content] : files) all += name + content;
  const Path folder = Path(kCopies) / uuid / fmt::format("{:016x}", page::hash_text(all));
  fs::create_directories(folder);
  fs::permissions(kCopies, fs::perms::owner_all);  // a definition may have a display's password
  for (const auto& [name, content] : files) replace_file(folder / name, content);
  for (const Path& each : {folder.parent_path(), Path(kCopies), Path(kCopies).parent_path()})
    sync_directory(each);
  return folder;
}

// If two TPMs have a file of one name, the second's gets a longer one.
std::map<std::string, std::string> files_of_tpms(pugi::xml_node versions) {
  std::set<Path> states;
  std::map<std::string, std::string> files;
  const auto add = [&](const std::string& name, const Path& path) {
    files[files.contains(name) ? "next-" + name : name] = read_guarded(path, kMaxStateBytes);
  };
  for (const pugi::xml_node domain : versions.children("domain")) {
    const Path state = state_of_tpm(domain);
    if (!states.insert(state).second || !is_on_local_storage(state)) continue;
    if (fs::is_regular_file(state)) add("tpm", state);
    if (!fs::is_directory(state)) continue;
    for (const auto& entry : fs::recursive_directory_iterator(state)) {
      const std::string name = entry.path().filename();
      if (is_regular_file(entry.symlink_status()) && name.starts_with("tpm")) add(name, entry);
    }
  }
  return files;
}

void put_back_state(pugi::xml_node domain, const char* kind) {
  const Path note = note_of(domain.child_value("uuid"), kind);
  if (!fs::exists(note)) return;
  proto::DomainFiles files;
  if (!files.ParseFromString(read_file(note)))
    throw Error(Error::kFailed, "{} is damaged", note.string());
  if (const Path own = variables_file_of(domain); own.empty() || fs::exists(own))
    files.clear_variables();
  if (!has_emulated_tpm(domain) || fs::exists(state_of_tpm(domain))) files.clear_tpm();
  write_state_files(domain, files);
}

void keep_tpm_of_spare(const std::string& name) {
  if (fs::exists(Path(kDefinitions) / (name + ".xml"))) return;
  const pugi::xml_document status = read_status(name);
  const pugi::xml_node domain = status.first_child().child("domain");
  if (!has_emulated_tpm(domain)) return;
  keep(domain.child_value("uuid"), files_of_tpms(status.first_child()));
  proto::DomainFiles files = read_state_files(domain);
  files.clear_variables();  // libvirt leaves those
  if (!files.tpm().empty())
    replace_file(note_of(domain.child_value("uuid"), kStateOfSpare), files.SerializeAsString());
}

void forget_spare(const std::string& uuid) { remove_note(uuid, kStateOfSpare); }

void require_state(pugi::xml_node domain, const proto::DefineDomain& request,
                   const std::string& host, bool is_set_aside) {
  if (!request.only_check() || request.state() == proto::DefineDomain::UNCHECKED) return;
  const bool ran_here_last = request.state() == proto::DefineDomain::ANY_STORAGE;
  const Path spare = note_of(domain.child_value("uuid"), kStateOfSpare);
  for (const Belonging& state : state_files_of(domain)) {
    const auto identity = storage_identity(state.path);
    if (identity && (ran_here_last || !is_local_storage(*identity))) continue;
    if (ran_here_last && state.kind == Belonging::kTpm && fs::exists(spare)) continue;
    throw Error(Error::kConflict,
                "{} has a TPM or firmware variables, and {} {} {} at {}{}. Settle it on the host "
                "that ran it last, or wait for that. If the guest can do with {} state, or you "
                "will put its own there before you start it, add --accept-state",
                request.definition().name(), host, identity ? "has" : "lacks", name_of_state(state),
                state.path.string(), identity ? ", which may be older than the guest's" : "",
                identity && !is_set_aside ? "that" : "blank");
  }
}

void put_back_tpm_of_spare(pugi::xml_node domain) { put_back_state(domain, kStateOfSpare); }

}  // namespace gangway::libvirt
