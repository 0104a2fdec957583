#include "libvirt/migration/job_anchor.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <utility>

#include "base/error.h"
#include "libvirt/migration/lasting_shell.h"
#include "libvirt/migration/notes.h"

namespace gangway::libvirt {
namespace {

Path fifo_of(const std::string& uuid) { return Path(kBesideLibvirt) / (uuid + ".anchor"); }
Path unused_fifo_of(const std::string& uuid) { return Path(kBesideLibvirt) / (uuid + ".unused"); }

// This fails if nobody reads the FIFO.
File open_for_writing(const std::string& uuid) {
  return File(::open(fifo_of(uuid).c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
}

// bash drops a line that it has read after its time was up. Any of the next ones will do.
bool tell_to_end(const File& fifo) {
  const std::string lines(64, '\n');
  return fifo && ::write(fifo.descriptor(), lines.data(), lines.size()) > 0;
}

// The shell has both ends of the FIFO, so it reads no end of file when this daemon dies. From its
// lifeline it reads only two lines: to forget the command, and to hold the job. A descriptor that
// waits behind those stays open.
File start(const std::string& uuid, const File& fifo, pid_t qemu, std::vector<std::string> words,
           int socket) {
  const std::string script = fmt::format(
      R"(read -r <&3 || {{ [ $# -gt 1 ] && exec -a "$2" /proc/self/fd/4 "${{@:3}}"; }}; )"
      "exec 5>&-; read -r <&3 && until read -r -t 1 || [ ! -d /proc/{} ]; do :; done",
      qemu);
  words.insert(words.begin(), {"gangway-anchor", uuid});
  return start_lasting_shell(script, words, fifo.descriptor(), socket);
}

bool is_unused_fifo(int descriptor, const std::string& uuid) {
  struct stat own{}, named{};
  return ::fstat(descriptor, &own) == 0 && ::stat(unused_fifo_of(uuid).c_str(), &named) == 0 &&
         own.st_ino == named.st_ino;
}

bool send_descriptor(const File& socket, int descriptor) {
  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof descriptor)] = {};
  const msghdr message{
      .msg_iov = &data, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  header->cmsg_len = CMSG_LEN(sizeof descriptor);
  header->cmsg_level = SOL_SOCKET;
  header->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(header), &descriptor, sizeof descriptor);
  return ::sendmsg(socket.descriptor(), &message, MSG_NOSIGNAL) == 1;
}

}  // namespace

JobAnchor::JobAnchor(std::string uuid, pid_t qemu, const std::vector<std::string>& command,
                     int socket)
    : uuid_(std::move(uuid)) {
  const Path path = unused_fifo_of(uuid_);
  ::unlink(path.c_str());
  if (::mkfifo(path.c_str(), 0600) != 0) throw system_error("making " + path.string());
  fifo_ = File::open(path, O_RDWR);
  lifeline_ = start(uuid_, fifo_, qemu, command, command.empty() ? -1 : socket);
}

// The path of one that has held a job may be a later anchor's by now, so it stays until end().
JobAnchor::~JobAnchor() {
  forget_command();
  if (can_hold()) ::unlink(unused_fifo_of(uuid_).c_str());
  tell_to_end(fifo_);
}

bool JobAnchor::can_hold() const { return lifeline_ && is_unused_fifo(fifo_.descriptor(), uuid_); }

File JobAnchor::take_socket() { return File(5); }

bool JobAnchor::is_latest(const std::string& uuid) { return is_unused_fifo(STDIN_FILENO, uuid); }

// It fails only if the anchor has ended.
void JobAnchor::forget_command() {
  if (!std::exchange(has_forgotten_, true)) ::send(lifeline_.descriptor(), "\n", 1, MSG_NOSIGNAL);
}

void JobAnchor::hold(int socket) {
  forget_command();
  const File lifeline = std::exchange(lifeline_, File());
  tell_to_end(open_for_writing(uuid_));
  if (::rename(unused_fifo_of(uuid_).c_str(), fifo_of(uuid_).c_str()) != 0 ||
      ::send(lifeline.descriptor(), "\n", 1, MSG_NOSIGNAL) != 1 ||
      !send_descriptor(lifeline, socket)) {
    throw system_error("giving its job to an anchor");
  }
}

bool JobAnchor::exists(const std::string& uuid) { return !!open_for_writing(uuid); }

bool JobAnchor::end(const std::string& uuid) {
  const bool has_ended = tell_to_end(open_for_writing(uuid));
  ::unlink(fifo_of(uuid).c_str());
  ::unlink(unused_fifo_of(uuid).c_str());
  return has_ended;
}

}  // namespace gangway::libvirt
