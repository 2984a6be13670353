// Runs one kernel from stdin to stdout, for test_reference.py.
//
//   numeric_probe encode|dither BITS   values -> residual, decoded, encoded bytes
//   numeric_probe lengths              -> those of the dithered codec's words, a byte each
//   numeric_probe outer RATE MOMENTUM  step, velocity, weights -> velocity, weights
//   numeric_probe squares              values -> a double
//   numeric_probe narrow|widen DTYPE   DTYPE is a DType's number
#include <cstring>
#include <iostream>
#include <iterator>
#include <string>
#include <vector>

#include "numeric/codec.h"
#include "numeric/dither_codes.h"
#include "numeric/kernels.h"
#include "numeric/samples.h"

namespace headwater {
namespace {

template <typename Range>
void Write(const Range& range) {
  const ByteView bytes = std::as_bytes(std::span(range));
  std::cout.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
}

void Convert(bool narrow, DType dtype, std::span<const float> input) {
  const std::size_t width = dtype == DType::kInt64 ? 8 : 2;
  if (narrow) {
    Bytes out(input.size() * width);
    Narrow(input, dtype, out.data());
    Write(out);
  } else {
    std::vector<float> out(input.size_bytes() / width);
    Widen(dtype, input.data(), out);
    Write(out);
  }
}

void Probe(const std::vector<std::string>& words, std::span<float> input) {
  const std::string& verb = words.at(1);
  if (verb == "encode" || verb == "dither") {
    Codec codec{std::stod(words.at(2))};
    if (verb == "dither") codec.dither = 1;
    const Bytes encoded = Encode(codec, input);
    Write(input);
    Write(Decode(encoded, input.size()));
    Write(encoded);
  } else if (verb == "lengths") {
    for (const int fields : {2, 4}) {
      for (const dither::Code& code : dither::CodesOf(fields).of_model) {
        for (const auto& word : code.words) std::cout.put(static_cast<char>(word.length));
      }
    }
  } else if (verb == "outer") {
    const std::size_t count = input.size() / 3;
    OuterStep(input.first(count), std::stof(words.at(2)), std::stof(words.at(3)),
              input.subspan(count, count), input.last(count));
    Write(input.subspan(count));
  } else if (verb == "squares") {
    Write(std::vector{SumOfSquares(input)});
  } else {
    Convert(verb == "narrow", static_cast<DType>(std::stoi(words.at(2))), input);
  }
}

}  // namespace
}  // namespace headwater

int main(int argc, char** argv) {
  const std::string bytes(std::istreambuf_iterator<char>(std::cin), {});
  std::vector<float> input(bytes.size() / sizeof(float));
  std::memcpy(input.data(), bytes.data(), input.size() * sizeof(float));
  headwater::Probe({argv, argv + argc}, input);
}
