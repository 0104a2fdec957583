#pragma once

#include "net/message_writer.h"

namespace gangway::net {

// Reads the messages of one stream, and has the stream's writer answer its pings. Loop only.
class MessageReader {
 public:
  MessageReader(TlsStream& stream, MessageWriter& writer) : stream_(stream), writer_(writer) {}

  // Calls `on_size` before it allocates the message. Throws Error::kInvalid, or as TlsStream does.
  Task<Message> read(std::function<void(size_t)> on_size);
  size_t held_bytes() const { return held_bytes_; }  // of the message that is arriving

 private:
  Task<> read_chunks(MutableBytes into);

  TlsStream& stream_;
  MessageWriter& writer_;
  uint32_t chunk_left_ = 0;
  size_t held_bytes_ = 0;
};

}  // namespace gangway::net
