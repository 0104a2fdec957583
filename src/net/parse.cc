#include "net/parse.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/message.h>
#include <google/protobuf/wire_format_lite.h>

namespace gangway::net {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::io::CodedInputStream;
using Wire = google::protobuf::internal::WireFormatLite;

constexpr size_t kMaxFields = 1 << 18;  // a packed list is one

// Counts down `fields_left`. None of our types contains itself, which bounds the recursion.
bool count_fields(CodedInputStream& input, const Descriptor& type, size_t& fields_left) {
  while (const uint32_t tag = input.ReadTag()) {
    const Wire::WireType kind = Wire::GetTagWireType(tag);
    if (fields_left-- == 0 || kind == Wire::WIRETYPE_START_GROUP) return false;
    const auto* field = type.FindFieldByNumber(Wire::GetTagFieldNumber(tag));
    if (field != nullptr && field->message_type() != nullptr &&
        kind == Wire::WIRETYPE_LENGTH_DELIMITED) {
      const CodedInputStream::Limit outer = input.ReadLengthAndPushLimit();
      if (!count_fields(input, *field->message_type(), fields_left)) return false;
      input.PopLimit(outer);
    } else if (!Wire::SkipField(&input, tag)) {
      return false;
    }
  }
  return true;
}

}  // namespace

bool parse_from_peer(std::string_view bytes, google::protobuf::MessageLite& into) {
  auto& message = dynamic_cast<google::protobuf::Message&>(into);
  if (bytes.size() > 2 * kMaxFields) {
    CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
    size_t fields_left = kMaxFields;
    if (!count_fields(input, *message.GetDescriptor(), fields_left)) return false;
  }
  if (!message.ParseFromArray(bytes.data(), bytes.size())) return false;
  message.DiscardUnknownFields();
  return true;
}

}  // namespace gangway::net
