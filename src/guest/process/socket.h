#pragma once

#include <string>
#include <string_view>

#include "base/file.h"
#include "base/units.h"

namespace gangway::guest {

// A local socket to a guest's process, which is not trusted to answer or to be brief. A call that
// passes the socket's deadline throws Error::kUnknown.
class Socket {
 public:
  // Makes a listening socket for a guest to inherit, so that the guest needs no access to its
  // directory. The path may be of any length. `type` is SOCK_STREAM or SOCK_SEQPACKET.
  static File listen(const Path& path, int type);
  static Socket connect(const Path& path, int type, Time deadline);

  Socket(File file, Time deadline) : file_(std::move(file)), deadline_(deadline) {}
  void set_deadline(Time deadline) { deadline_ = deadline; }

  void send(std::string_view bytes);
  // Appends what has arrived, or the next message, up to 64 KiB. False at the end of the stream.
  bool receive(std::string& into);

 private:
  void wait_for(short events) const;

  File file_;
  Time deadline_;
};

// Returns a guest's output without the characters that could harm a log or a terminal.
std::string printable(std::string text);

}  // namespace gangway::guest
