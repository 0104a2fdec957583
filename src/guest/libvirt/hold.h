#pragma once

#include "base/file.h"
#include "guest/domain_host.h"

namespace gangway::guest::libvirt {

// For what must last as long as libvirt's own state of a domain, whatever becomes of run_dir.
inline constexpr char kBesideLibvirt[] = "/run/libvirt/gangway";
Path make_path_beside_libvirt(const std::string& name);  // it makes the directory
// Those files there that are named after an instance which `run_dir` no longer has.
std::vector<Path> forgotten_notes(const Path& run_dir, std::string_view extension);

// These are in an instance's directory.
inline constexpr char kProcess[] = "process";
inline constexpr char kHasBegun[] = "has-begun-to-leave";

// A note in an instance's directory that Gangway has paused its domain, or is about to. Others may
// pause a domain too, so only one that is held is ever resumed, by this daemon or a later one. Any
// thread may call.
//
// Meanwhile the guest may be given to another host. So a hold also withdraws the domain's permit
// (DomainHost::install_guard), and nobody can end the paused instance and start a second guest.
//
// Without the note, the pause could not be told from a user's. So it has a copy beside libvirt's
// state, which names the instance, its process and its last move.
class Hold {
 public:
  Hold(const Path& directory, const std::string& uuid)
      : file_(directory / "hold"),
        permit_(permits_dir(directory.parent_path()) / uuid),
        copy_(Path(kBesideLibvirt) / (uuid + ".hold")) {}

  // A domain that was not running stays paused when the hold ends.
  void begin(bool was_running) const { write(was_running ? kWasRunning : "paused"); }
  void begin_quiet_stop() const { write(kQuietStop); }
  // Its user has suspended it in a migration job, whose end makes libvirt resume it.
  void begin_owing_a_suspend() const { write(kOwesSuspend); }
  void end() const {
    replace_unsynced_file(permit_, "");
    remove_copy();
    std::filesystem::remove(file_);
  }

  // Whether the copy is of this instance, and its process lives. The directory need not exist.
  bool has_copy() const;
  static bool has_copy_of(const Path& directory);  // the same, whatever the domain
  void restore() const;                            // from that copy, if there is one
  void write_copy() const;                         // once the directory has the process
  void remove_copy() const;

  // Tells libvirt's hook that the domain's coming end is not a stop of the guest.
  void note_end_of_spare() const;

  bool exists() const { return std::filesystem::exists(file_); }
  auto began_at() const { return std::filesystem::last_write_time(file_); }
  bool was_running() const { return read_file(file_) == kWasRunning || is_quiet_stop(); }
  bool is_quiet_stop() const { return read_file(file_) == kQuietStop; }
  bool owes_a_suspend() const { return read_file(file_) == kOwesSuspend; }

 private:
  static constexpr std::string_view kWasRunning = "running";
  static constexpr std::string_view kQuietStop = "quiet stop";
  static constexpr std::string_view kOwesSuspend = "to be suspended";

  void write(std::string_view what) const {
    replace_unsynced_file(file_, what);
    std::filesystem::remove(permit_);
    write_copy();
  }

  Path file_;
  Path permit_;
  Path copy_;
};

}  // namespace gangway::guest::libvirt
