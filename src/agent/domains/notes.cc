#include "agent/domains/notes.h"

#include <spdlog/spdlog.h>

#include <fstream>
#include <iomanip>
#include <sstream>

#include "base/names.h"
#include "base/pool.h"

namespace gangway::agent {

namespace fs = std::filesystem;

// 0 if there is no such file. One that cannot be read just now is an error, and not a "no".
static uint64_t instance_in(const Path& file) {
  uint64_t instance = 0;
  if (fs::exists(file)) std::istringstream(read_file(file)) >> instance;
  return instance;
}

DomainNotes::DomainNotes(Path notes_dir, Path permits_dir, Path spares_dir)
    : notes_dir_(std::move(notes_dir)),
      permits_dir_(std::move(permits_dir)),
      spares_dir_(std::move(spares_dir)) {
  fs::create_directories(permits_dir_);
  if (fs::create_directories(notes_dir_)) sync_directory(notes_dir_.parent_path());
  restore_from_spares();
  for (const auto& entry : fs::directory_iterator(notes_dir_)) {
    if (entry.path().extension() == ".foreign") foreign_.insert(entry.path().stem());
    if (entry.path().has_extension()) continue;  // it is beside a note, or was being written
    proto::DomainNote& note = notes_[entry.path().filename()];
    if (note.ParseFromString(read_file(entry)) && is_name(note.guest())) continue;
    note.Clear();
    note.set_guest(entry.path().filename());  // the ledger knows no such guest
  }
  for (const auto& [uuid, note] : notes_) write_spare(uuid, note);
}

void DomainNotes::restore_from_spares() const {
  std::error_code no_spares;
  if (!spares_dir_.empty() && fs::create_directories(spares_dir_, no_spares))
    sync_directory(spares_dir_.parent_path());
  for (const auto& entry : fs::directory_iterator(spares_dir_, no_spares)) {
    const Path note = notes_dir_ / entry.path().filename();
    if (note.has_extension() || fs::exists(note)) continue;
    spdlog::warn("{} has been removed, and is written again", note.string());
    replace_file(note, read_file(entry));
  }
}

// The note alone is a guard, so a full disk here must not keep a domain down.
void DomainNotes::write_spare(const std::string& uuid, proto::DomainNote note) const {
  if (spares_dir_.empty()) return;
  if (note.instance() != 0) note.set_is_spare(true);
  note.clear_instance();
  note.clear_last_run();
  const Path file = spares_dir_ / uuid;
  try {
    if (fs::exists(file) && read_file(file) == note.SerializeAsString()) return;
    if (fs::create_directories(spares_dir_)) sync_directory(spares_dir_.parent_path());
    replace_file(file, note.SerializeAsString());
  } catch (const std::exception& error) {
    spdlog::warn("writing the spare note of the domain {}: {}", uuid, error.what());
  }
}

const proto::DomainNote* DomainNotes::find(const std::string& uuid) const {
  check_on_loop();
  const auto found = notes_.find(uuid);
  return found == notes_.end() ? nullptr : &found->second;
}

Task<> DomainNotes::write(std::string uuid, proto::DomainNote note, Permit permit) {
  co_await blocking().run([&] {
    if (permit == Permit::kGive) replace_unsynced_file(permits_dir_ / uuid, "");
    if (permit == Permit::kWithdraw) fs::remove(permits_dir_ / uuid);
    replace_file(notes_dir_ / uuid, note.SerializeAsString());
    write_spare(uuid, note);
    if (!note.is_native()) fs::remove(notes_dir_ / (uuid + ".foreign"));
    if (note.given_up()) return;  // the note is about an earlier start
    clear_unseen(uuid);
    clear_early_guard(uuid);
  });
  if (!note.is_native()) foreign_.erase(uuid);
  notes_[uuid] = std::move(note);
}

Task<> DomainNotes::erase(std::string uuid, bool stays_unseen) {
  const bool is_foreign = find(uuid) != nullptr && !find(uuid)->is_native();
  co_await blocking().run([&] {
    if (!stays_unseen) clear_unseen(uuid);
    if (!spares_dir_.empty() && fs::remove(spares_dir_ / uuid)) sync_directory(spares_dir_);
    std::error_code failed;  // a rename needs no room on the disk
    if (is_foreign) fs::rename(notes_dir_ / uuid, notes_dir_ / (uuid + ".foreign"), failed);
    if (fs::remove(notes_dir_ / uuid) || (is_foreign && !failed)) sync_directory(notes_dir_);
    fs::remove(permits_dir_ / uuid);
    fs::remove(permits_dir_ / (uuid + ".migrated"));
    fs::remove(permits_dir_ / (uuid + ".published"));
    fs::remove(notes_dir_ / (uuid + ".stamp"));
    fs::remove(notes_dir_ / (uuid + ".redefined"));
    fs::remove(notes_dir_ / (uuid + ".stopped"));
  });
  if (is_foreign) foreign_.insert(uuid);
  notes_.erase(uuid);
}

Task<> DomainNotes::set_foreign(std::string uuid) {
  co_await blocking().run([&] {
    const std::lock_guard lock(beside_);
    fs::create_directories(notes_dir_);
    replace_unsynced_file(notes_dir_ / (uuid + ".foreign"), "");
  });
  foreign_.insert(uuid);
}

Task<> DomainNotes::forget_foreign(std::string uuid) {
  co_await blocking().run([&] {
    const std::lock_guard lock(beside_);
    if (arrival(uuid) == 0) fs::remove(notes_dir_ / (uuid + ".foreign"));
  });
  if (arrival(uuid) == 0) foreign_.erase(uuid);
}

DomainNotes::Stamp DomainNotes::stamp(const std::string& uuid) const {
  Stamp found;
  std::ifstream(notes_dir_ / (uuid + ".stamp")) >> found.first_instance >> found.instance >>
      found.stamp;
  return found;
}

void DomainNotes::set_stamp(const std::string& uuid, Stamp stamp) const {
  if (this->stamp(uuid) == stamp) return;
  const std::lock_guard lock(beside_);
  replace_file(notes_dir_ / (uuid + ".stamp"),
               fmt::format("{} {} {}", stamp.first_instance, stamp.instance, stamp.stamp));
}

uint64_t DomainNotes::redefinitions(const std::string& uuid, const proto::DomainNote& note) const {
  const Path file = notes_dir_ / (uuid + ".redefined");
  uint64_t instance = 0, count = 0;
  if (fs::exists(file)) std::istringstream(read_file(file)) >> instance >> count;
  return instance == note.instance() ? count : note.redefinitions();
}

void DomainNotes::set_redefinitions(const std::string& uuid, uint64_t instance,
                                    uint64_t count) const {
  const std::lock_guard lock(beside_);
  replace_file(notes_dir_ / (uuid + ".redefined"), fmt::format("{} {}", instance, count));
}

DomainNotes::Published DomainNotes::published(const std::string& uuid) const {
  Published found;
  std::ifstream file(permits_dir_ / (uuid + ".published"));
  file >> found.instance >> found.digest;
  for (std::string disk; file >> std::quoted(disk);) found.disks.insert(disk);
  return found;
}

void DomainNotes::set_published(const std::string& uuid, const Published& published) const {
  if (this->published(uuid) == published) return;
  std::ostringstream text;
  text << published.instance << ' ' << published.digest;
  for (const Path& disk : published.disks) text << ' ' << std::quoted(disk.string());
  replace_unsynced_file(permits_dir_ / (uuid + ".published"), text.str());
}

bool DomainNotes::was_stopped(const std::string& uuid) const {
  return fs::exists(notes_dir_ / (uuid + ".stopped"));
}

DomainNotes::StopTime DomainNotes::stopped_at(const std::string& uuid) const {
  std::error_code missing;
  const auto time = fs::last_write_time(notes_dir_ / (uuid + ".stopped"), missing);
  return missing ? StopTime() : time;
}

void DomainNotes::set_stopped(const std::string& uuid, bool stopped) const {
  if (was_stopped(uuid) == stopped) return;
  const std::lock_guard lock(beside_);
  if (stopped) return replace_file(notes_dir_ / (uuid + ".stopped"), "");
  fs::remove(notes_dir_ / (uuid + ".stopped"));
  sync_directory(notes_dir_);
}

bool DomainNotes::was_migrated(const std::string& uuid) const {
  return fs::exists(permits_dir_ / (uuid + ".migrated"));
}

std::set<std::string> DomainNotes::unseen() const {
  std::set<std::string> uuids;
  for (const auto& entry : fs::directory_iterator(notes_dir_)) {
    if (entry.path().extension() == ".runs") uuids.insert(entry.path().stem());
  }
  return uuids;
}

void DomainNotes::clear_unseen(const std::string& uuid) const {
  if (fs::remove(notes_dir_ / (uuid + ".runs"))) sync_directory(notes_dir_);
}

void DomainNotes::guard_early(const std::string& uuid, const std::string& boot_id) const {
  const std::lock_guard lock(beside_);
  const Path file = notes_dir_ / (uuid + ".asked"), permit = permits_dir_ / file.filename();
  if (fs::exists(file) && fs::exists(permit)) return;
  replace_unsynced_file(permit, "");
  replace_file(file, boot_id);
}

std::map<std::string, std::string> DomainNotes::early_guards() const {
  std::map<std::string, std::string> boots;
  for (const auto& entry : fs::directory_iterator(notes_dir_)) {
    if (entry.path().extension() != ".asked") continue;
    std::ifstream(entry.path()) >> boots[entry.path().stem()];
  }
  return boots;
}

void DomainNotes::clear_early_guard(const std::string& uuid) const {
  const std::lock_guard lock(beside_);
  if (fs::remove(notes_dir_ / (uuid + ".asked"))) sync_directory(notes_dir_);
  fs::remove(permits_dir_ / (uuid + ".asked"));
}

uint64_t DomainNotes::arrival(const std::string& uuid) const {
  return instance_in(permits_dir_ / (uuid + ".arrival"));
}

void DomainNotes::set_arrival(const std::string& uuid, uint64_t instance, bool is_vacant,
                              const std::string& guest) const {
  const Path file = permits_dir_ / (uuid + ".arrival");
  fs::remove(permits_dir_ / (uuid + ".vacant"));
  if (is_vacant) replace_unsynced_file(permits_dir_ / (uuid + ".vacant"), std::to_string(instance));
  fs::remove(permits_dir_ / (uuid + ".finishing"));  // which an arrival writes before Finish
  fs::remove(permits_dir_ / (uuid + ".ended"));      // which libvirt's hook writes
  if (instance != 0) return replace_unsynced_file(file, fmt::format("{} {}", instance, guest));
  fs::remove(file);
  fs::remove(permits_dir_ / (uuid + ".resumable"));
  fs::remove(permits_dir_ / (uuid + ".unfinished"));
}

std::map<std::string, std::string> DomainNotes::arrivals() const {
  std::map<std::string, std::string> guests;
  for (const auto& entry : fs::directory_iterator(permits_dir_)) {
    if (entry.path().extension() != ".arrival") continue;
    std::string instance, guest;
    std::ifstream(entry.path()) >> instance >> guest;
    if (is_name(guest)) guests[entry.path().stem()] = guest;
  }
  return guests;
}

bool DomainNotes::was_vacant(const std::string& uuid, uint64_t instance) const {
  return instance_in(permits_dir_ / (uuid + ".vacant")) == instance;
}

bool DomainNotes::was_resumable(const std::string& uuid, uint64_t instance) const {
  const auto names_it = [&](const char* extension) {
    return instance_in(permits_dir_ / (uuid + extension)) == instance;
  };
  return names_it(".resumable") ||
         (fs::exists(permits_dir_ / (uuid + ".finishing")) && !names_it(".unfinished"));
}

}  // namespace gangway::agent
