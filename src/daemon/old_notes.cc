#include "daemon/old_notes.h"

#include <spdlog/spdlog.h>

#include "base/names.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/upgrade.h"
#include "libvirt/migration/notes.h"
#include "proto/upgrade.pb.h"

namespace gangway::daemon {
namespace {

namespace fs = std::filesystem;

constexpr char kNotes[] = "etc/libvirt/gangway";
constexpr char kSpareNotes[] = "var/lib/gangway-guard";
constexpr char kHooks[] = "etc/libvirt/hooks/qemu.d";

// Nothing if the old hook would have let the domain start, or its daemon was about to.
std::optional<proto::OldDomainNote> read_note(const Path& root, const std::string& uuid,
                                              const std::string& boot_id) {
  proto::OldDomainNote note;
  const Path own = root / kNotes / uuid, spare = root / kSpareNotes / uuid;
  const Path asked = root / kNotes / (uuid + ".asked");  // the ledger may have got a record of it
  if (fs::exists(own) || fs::exists(spare)) {
    if (!note.ParseFromString(read_file(fs::exists(own) ? own : spare))) note.Clear();
  } else if (fs::exists(asked)) {
    note.set_boot_id(read_file(asked));
    note.set_given_up(true);
  } else {
    return {};
  }
  if (note.given_up() && note.boot_id() == boot_id) return {};
  return note;
}

proto::MoveFile file_for(const proto::OldDomainNote& note, const std::string& uuid,
                         const Path& run_dir, const std::string& host) {
  // The store has no verdict on a random id, so these wait for an administrator.
  const bool is_paused = fs::exists(run_dir / fmt::format("{:016x}/hold", note.instance()));
  const bool is_in_doubt = note.first_instance() == 0 || note.given_up();
  proto::MoveFile file;
  file.set_move(is_in_doubt ? random_id() : ledger::upgrade_move_id(host, note.first_instance()));
  file.set_instance(file.move());
  if (is_paused && !is_in_doubt) {
    file.set_move(ledger::held_upgrade_move_id(host, note.instance()));
    file.set_instance(note.instance());
  }
  file.mutable_guest()->set_name(is_name(note.guest()) ? note.guest() : uuid);
  file.mutable_guest()->mutable_libvirt()->set_uuid(uuid);
  file.set_source(host);
  file.set_destination(host);
  file.set_boot_id(note.boot_id());
  return file;
}

// Only a domain with these notes is ever resumed, and they are now kept beside libvirt's state.
void carry_hold_over(const Path& root, const Path& directory) {
  if (!fs::exists(directory / "hold") || !fs::exists(directory / libvirt::kProcessNote)) return;
  const Path notes = root / libvirt::notes_of(directory).relative_path();
  fs::create_directories(notes);
  for (const char* name : {libvirt::kProcessNote, "hold"})
    replace_unsynced_file(notes / name, read_file(directory / name));
}

}  // namespace

Task<> convert_old_notes(Path root, Path run_dir, ledger::Self self, agent::MoveFiles& files,
                         std::function<void()> write_hook) {
  // A boot would put each hook.sh among the hooks again, so those go before the hooks.
  std::vector<Path> old;
  for (const char* directory : {kSpareNotes, kNotes}) {
    if (!fs::exists(root / directory)) continue;
    for (const Path& file : fs::directory_iterator(root / directory)) {
      if (ledger::is_uuid(file.stem().string()) || file.filename() == "hook.sh")
        old.push_back(file);
    }
  }
  for (const char* hook : {"gangway", "gangway-spare"}) {
    if (fs::exists(root / kHooks / hook)) old.push_back(root / kHooks / hook);
  }
  if (old.empty()) co_return;

  write_hook();
  for (const Path& file : old) {
    const std::string uuid = file.stem();
    if (!ledger::is_uuid(uuid) || files.find(uuid) != nullptr) continue;
    const auto note = read_note(root, uuid, self.boot_id);
    if (!note) continue;
    const proto::MoveFile converted = file_for(*note, uuid, run_dir, self.host);
    carry_hold_over(root, run_dir / fmt::format("{:016x}", converted.instance()));
    co_await files.write(converted);
  }
  for (size_t i = 0; i < old.size(); ++i) {
    fs::remove(old[i]);
    if (i + 1 == old.size() || old[i + 1].parent_path() != old[i].parent_path())
      sync_directory(old[i].parent_path());
  }
  std::error_code has_other_files;
  fs::remove(root / kSpareNotes, has_other_files);
  spdlog::info("replaced the earlier release's hooks, and its notes of domains");
}

}  // namespace gangway::daemon
