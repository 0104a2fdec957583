#include "base/utf8.h"

#include <boost/locale/utf.hpp>

namespace gangway {

using google::protobuf::FieldDescriptor;

std::string as_utf8(std::string_view text) {
  namespace utf = boost::locale::utf;
  std::string valid;
  for (const char* begin = text.begin(); begin != text.end();) {
    const char* end = begin;
    const utf::code_point letter = utf::utf_traits<char>::decode(end, text.end());
    const bool is_stray = letter == utf::illegal || letter == utf::incomplete;
    valid += is_stray ? "\uFFFD" : std::string_view(begin, end);
    begin = is_stray ? begin + 1 : end;
  }
  return valid;
}

bool repair_utf8(google::protobuf::Message& message) {
  const google::protobuf::Reflection& access = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  access.ListFields(message, &fields);
  bool is_changed = false;
  for (const FieldDescriptor* field : fields) {
    const bool is_list = field->is_repeated();
    for (int i = 0; i < (is_list ? access.FieldSize(message, field) : 1); ++i) {
      if (field->type() == FieldDescriptor::TYPE_MESSAGE) {
        is_changed |= repair_utf8(is_list ? *access.MutableRepeatedMessage(&message, field, i)
                                          : *access.MutableMessage(&message, field));
      } else if (field->type() == FieldDescriptor::TYPE_STRING) {
        const std::string text = is_list ? access.GetRepeatedString(message, field, i)
                                         : access.GetString(message, field);
        const std::string valid = as_utf8(text);
        if (valid == text) continue;
        is_list ? access.SetRepeatedString(&message, field, i, valid)
                : access.SetString(&message, field, valid);
        is_changed = true;
      }
    }
  }
  return is_changed;
}

}  // namespace gangway
