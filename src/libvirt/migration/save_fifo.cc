#include "libvirt/migration/save_fifo.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <sstream>

#include "base/error.h"
#include "base/guarded_file.h"
#include "guest/process/procfs.h"
#include "libvirt/connection/status.h"

namespace gangway::libvirt {
namespace {

constexpr char kFifo[] = "gangway-devices";
constexpr int kFillingBytes = kPageSize;  // the least that a pipe can hold
constexpr int kReadBytes = 64 * kKiB;

// libvirt's other daemons run the hook too. The name goes first, so that no save can come after the
// last read. dd fails for as long as the FIFO is empty and QEMU has it open.
constexpr char kScript[] =
    R"sh([ "$1 $2 $3" != "- start -" ] || case $(cat /proc/$PPID/comm) in libvirtd | virtqemud)
  for fifo in /var/lib/libvirt/qemu/domain-*/{0}; do
    [ -p "$fifo" ] && mv -T "$fifo" "$fifo.ended" || continue
    timeout 5 sh -c 'until dd if="$0" iflag=nofollow,nonblock bs=64K of=/dev/null; do :; done' "$fifo.ended" 2>/dev/null
    rm -f "$fifo.ended"
  done ;;
esac)sh";

// A confined QEMU may write only in its domain's private directory.
Path fifo_of(const std::string& name) {
  const Path directory = read_status(name).first_child().child("libDir").attribute("path").value();
  if (!directory.is_absolute()) throw Error(Error::kNotFound, "the domain has stopped");
  return directory / kFifo;
}

uid_t user_of(const guest::Process& qemu) {
  constexpr std::string_view kField = "\nUid:";
  const std::string status = guest::procfs::read(qemu.pid(), "status").value_or("");
  const size_t at = status.find(kField);
  if (at == std::string::npos) throw Error(Error::kNotFound, "its QEMU has ended");
  return std::strtoul(&status[at + kField.size()], nullptr, 10);
}

// QEMU's user owns the directory, and may have put anything in the FIFO's place.
File open_fifo(const File& directory) {
  const File found(::openat(directory.descriptor(), kFifo, O_PATH | O_NOFOLLOW | O_CLOEXEC));
  struct stat status{};
  if (::fstat(found.descriptor(), &status) != 0 || !S_ISFIFO(status.st_mode) || status.st_nlink > 1)
    return {};
  return File::open(name_of_open(found), O_RDONLY | O_NONBLOCK);
}

File make_fifo(const Path& path, uid_t user) {
  const File directory = open_guarded(path.parent_path(), O_RDONLY | O_DIRECTORY);
  ::unlinkat(directory.descriptor(), kFifo, 0);
  File fifo;
  if (::mkfifoat(directory.descriptor(), kFifo, 0600) == 0) fifo = open_fifo(directory);
  const std::string filling(kFillingBytes, 0);
  if (!fifo || ::fcntl(fifo.descriptor(), F_SETPIPE_SZ, kFillingBytes) != kFillingBytes ||
      ::write(File::open(name_of_open(fifo), O_WRONLY | O_NONBLOCK).descriptor(), filling.data(),
              filling.size()) != kFillingBytes ||
      ::fchown(fifo.descriptor(), user, -1) != 0) {
    throw system_error("making " + path.string());
  }
  return fifo;
}

// QEMU waits for ever to open a FIFO that has no reader. One that comes and goes fails its save.
void remove_fifo(const Path& path) try {
  const File directory = open_guarded(path.parent_path(), O_RDONLY | O_DIRECTORY);
  const File reader = open_fifo(directory);
  ::unlinkat(directory.descriptor(), kFifo, 0);
} catch (const Error&) {
  return;  // libvirt removes the directory when QEMU ends
}

bool is_at(const File& file, const Path& path) {
  struct stat own{}, named{};
  return ::fstat(file.descriptor(), &own) == 0 && ::stat(path.c_str(), &named) == 0 &&
         own.st_dev == named.st_dev && own.st_ino == named.st_ino;
}

}  // namespace

SaveFifo::SaveFifo(const std::string& name, guest::Process qemu)
    : qemu_(std::move(qemu)), path_(fifo_of(name)), reader_(make_fifo(path_, user_of(qemu_))) {}

// A write that waits leaves no sign in the FIFO. But Linux names the system call in which a thread
// sleeps, and its arguments. QEMU's first thread carries out the monitor's commands.
bool SaveFifo::holds_qemu() const {
  std::istringstream call(guest::procfs::read(qemu_.pid(), "syscall").value_or(""));
  int number = 0, descriptor = 0;
  return call >> number >> std::hex >> descriptor && number == SYS_writev &&
         is_at(reader_, fmt::format("/proc/{}/fd/{}", qemu_.pid(), descriptor));
}

bool SaveFifo::read(std::string& bytes, Duration wait) const {
  if (bytes.empty()) ::fcntl(reader_.descriptor(), F_SETPIPE_SZ, int{kMiB});
  guest::wait_until_readable(reader_, wait);
  std::array<char, kReadBytes> buffer;
  const ssize_t count = ::read(reader_.descriptor(), buffer.data(), buffer.size());
  if (count > 0) bytes.append(buffer.data(), count);
  return count != 0;
}

// The hook takes the name away before it reads.
std::string SaveFifo::saved_in(const std::string& bytes) const {
  if (bytes.size() < kFillingBytes || !is_at(reader_, path_))
    throw Error(Error::kFailed, "another program has ended the save of its devices");
  return bytes.substr(kFillingBytes);
}

void SaveFifo::remove() const { remove_fifo(path_); }

// QEMU keeps the FIFO open although its save has failed.
bool SaveFifo::has_left_save_begun(const std::string& name, const guest::Process& qemu) {
  const File fifo(::open(fifo_of(name).c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  bool is_open = false;
  guest::procfs::visit_descriptors(qemu.pid(),
                                   [&](const std::string& link, const struct statx& status) {
                                     is_open |= S_ISFIFO(status.stx_mode) && is_at(fifo, link);
                                   });
  return is_open;
}

void SaveFifo::release_left(const std::string& name) try {
  remove_fifo(fifo_of(name));
} catch (const Error&) {
  return;  // it has no QEMU
}

std::string script_for_held_saves() { return fmt::format(kScript, kFifo); }

}  // namespace gangway::libvirt
