#include "libvirt/storage/state_files.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/guarded_file.h"
#include "libvirt/storage/identity.h"
#include "libvirt/storage/qcow2.h"
#include "libvirt/storage/tpm.h"
#include "libvirt/storage/variables_file.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;

// Empty unless the domain has that state, in libvirt's own place.
Path own_place_of(pugi::xml_node domain, Belonging::Kind kind) {
  for (const Belonging& state : state_files_of(domain)) {
    const Path& path = state.path;
    const bool is_own =
        kind == Belonging::kTpm
            ? path == Path(kTpms) / pugi::xpath_query("uuid").evaluate_string(domain)
            : path.parent_path() == kVariablesDirectory &&
                  (path.native().ends_with("_VARS.fd") || path.native().ends_with("_VARS.qcow2"));
    if (state.kind == kind && is_own) return path;
  }
  return {};
}

bool is_file_of_tpm(const Path& name) {
  return (name.parent_path() == "tpm2" || name.parent_path() == "tpm1.2") &&
         name.filename().native().starts_with("tpm");
}

void require_vacant(const Path& place, std::string_view what) {
  if (place.empty()) throw Error(Error::kCorrupt, "its definition has no place for {}", what);
  if (fs::exists(fs::symlink_status(place)))
    throw Error(Error::kConflict, "this host has {} at {} already", what, place.string());
}

// libvirt gives that directory to QEMU's user, and may have been told to change no other owner.
void write_variables(const Path& path, const std::string& content) {
  require_vacant(path, "firmware variables");
  check_names_no_file(content);
  replace_guarded(path, content);
  struct stat directory{};
  if (::stat(kVariablesDirectory, &directory) != 0 ||
      ::fchown(open_guarded(path, O_RDONLY).descriptor(), directory.st_uid, directory.st_gid) !=
          0) {
    throw system_error("giving QEMU " + path.string());
  }
  sync_tree(path);
}

// libvirt gives the files to swtpm's user as it starts the domain.
void write_tpm(const Path& folder, const proto::DomainFiles& files) {
  require_vacant(folder, "a TPM's state");
  for (const auto& [name, content] : files.tpm()) {
    if (!is_file_of_tpm(name)) throw Error(Error::kCorrupt, "{:.100} is no file of a TPM", name);
    for (const Path& above : {Path(kTpms), folder}) {
      if (fs::create_directory(above)) fs::permissions(above, fs::perms{0711});
    }
    ::mkdir((folder / name).parent_path().c_str(), 0700);
    replace_guarded(folder / name, content);
  }
  sync_tree(folder);
  sync_directory(Path(kTpms).parent_path());
}

}  // namespace

bool can_be_sent(pugi::xml_node domain, const Belonging& item) {
  return item.path == own_place_of(domain, item.kind) && is_on_local_storage(item.path);
}

proto::DomainFiles read_state_files(pugi::xml_node domain) {
  proto::DomainFiles files;
  for (const Belonging& state : state_files_of(domain)) {
    // This throws if it cannot tell whether there is such a file.
    if (!fs::exists(own_place_of(domain, state.kind)) || !can_be_sent(domain, state)) continue;
    if (state.kind == Belonging::kVariables) {
      files.set_variables(read_guarded(state.path, kMaxStateBytes));
      continue;
    }
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(state.path)) {
      const Path name = entry.path().lexically_relative(state.path);
      if (is_regular_file(entry.symlink_status()) && is_file_of_tpm(name))
        (*files.mutable_tpm())[name.string()] = read_guarded(entry, kMaxStateBytes);
    }
  }
  return files;
}

void write_state_files(pugi::xml_node domain, const proto::DomainFiles& files) {
  if (files.has_variables())
    write_variables(own_place_of(domain, Belonging::kVariables), files.variables());
  if (!files.tpm().empty()) write_tpm(own_place_of(domain, Belonging::kTpm), files);
}

}  // namespace gangway::libvirt
