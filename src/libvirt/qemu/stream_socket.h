#pragma once

#include <mutex>

#include "base/file.h"
#include "guest/process/process.h"

namespace gangway::libvirt {

// The socket into which a source's QEMU writes its migration stream. libvirtd connects to it, and
// gives the connection to QEMU. One thread at a time may call, and any may shut_down(). Calls block
// for a bounded time, and throw Error.
class StreamSocket {
 public:
  explicit StreamSocket(const Path& directory);  // listens there

  std::string path() const;  // short enough for a socket's address, whatever the directory
  void accept();
  // Returns the next bytes, which are valid until the next call. None are left at the end.
  std::string_view read(size_t max_bytes = SIZE_MAX);
  void send(std::string_view bytes) const;
  // The most that QEMU can have written beyond what had been read before the last read().
  size_t max_bytes_ahead() const;
  // Makes that about 2.5 times `bytes` from now on, at some cost in speed.
  void narrow(const guest::Process& qemu, size_t bytes);
  void widen();  // undoes that, if it can
  uint64_t bytes_read() const { return bytes_read_; }
  uint64_t bytes_written() const;  // by QEMU so far, whether or not they have been read

  // Makes QEMU's migration fail, unless it has ended, and ends the calls above.
  void shut_down();

 private:
  bool set_capacity(int descriptor_in_qemu, size_t bytes) const;

  const File directory_;
  const File listener_;
  std::string buffer_;
  uint64_t bytes_read_ = 0;
  std::optional<guest::Process> qemu_;  // once it is narrow
  int descriptor_in_qemu_ = -1;
  std::mutex mutex_;  // for setting the next
  File connection_;
};

}  // namespace gangway::libvirt
