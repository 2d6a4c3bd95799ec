# Repeats the lines between `!! for each array` and `!! end` for each supported type and rank.
#
# In those lines, @TYPE@ is the type, @SHAPE@ the assumed shape, and @SUFFIX@ a name for both.

BEGIN {
    MAX_RANK = 7
    type_count = split("integer(int8) integer(int16) integer(int32) integer(int64) " \
        "real(real32) real(real64) real(real128) complex(real32) complex(real64) " \
        "complex(real128) logical logical(c_bool) character(*)", types, " ")
}

function print_copies(template,    type_index, rank, shape, text) {
    for (type_index = 1; type_index <= type_count; type_index++) {
        shape = ":"
        for (rank = 1; rank <= MAX_RANK; rank++) {
            text = template
            gsub(/@TYPE@/, types[type_index], text)
            gsub(/@SHAPE@/, shape, text)
            gsub(/@SUFFIX@/, "type" type_index "_rank" rank, text)
            printf "%s", text
            shape = shape ", :"
        }
    }
}

/^ *!! for each array$/ { is_in_template = 1; template = ""; next }
/^ *!! end$/ { is_in_template = 0; print_copies(template); next }
is_in_template { template = template $0 "\n"; next }
{ print }
