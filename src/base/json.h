#pragma once

#include <google/protobuf/message.h>

#include <nlohmann/json.hpp>

namespace gangway {

using Json = nlohmann::ordered_json;

// Protocol Buffers' JSON mapping, with the .proto's own field names and with defaults written out.
// Unlike the library's printer it writes 64-bit counts as numbers, which is what jq and browsers
// want. Ids (fixed64) stay strings, since those tools would round them.
Json to_json(const google::protobuf::Message& message);

// Never throws: bytes that are not UTF-8, as a peer's error text may hold, are replaced.
std::string print_json(const Json& json, int indent = -1);

// As print_json() of to_json(), for a whole message or one of its lists. They never hold a tree of
// all entries, which for a fleet's guests would take most of the time.
std::string print_message(const google::protobuf::Message& message);
std::string print_list(const google::protobuf::Message& message, const std::string& name,
                       int indent = -1);

// kIgnore is for what to_json() has written, in any release. It takes no other spelling, and is
// several times as fast as the library.
enum class UnknownFields { kRefuse, kIgnore };
// Throws Error::kInvalid.
void parse_json(std::string_view text, google::protobuf::Message& message, UnknownFields unknown);

}  // namespace gangway
