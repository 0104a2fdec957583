// Protobuf refuses to read a whole message if one of its strings is not UTF-8. Names of domains and
// of files can have any bytes. Any thread may call.
#pragma once

#include <google/protobuf/message.h>

#include <string>
#include <string_view>

namespace gangway {

// Replaces each stray byte with U+FFFD. A name that this has changed leads to no file.
std::string as_utf8(std::string_view text);
// Does that to each string in the message, at any depth. Returns whether it has changed any.
bool repair_utf8(google::protobuf::Message& message);

}  // namespace gangway
