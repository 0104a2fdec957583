#pragma once

#include <google/protobuf/message_lite.h>

#include <string_view>

namespace gangway::net {

// Parses what a peer has sent, or returns false. Two bytes on the wire can take a hundred once
// parsed, so it refuses a message with far more fields than any honest one has. Unknown fields
// are dropped: nothing has checked them, and they may nest too deeply to be parsed a second time.
bool parse_from_peer(std::string_view bytes, google::protobuf::MessageLite& into);

}  // namespace gangway::net
