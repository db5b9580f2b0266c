# Rewritten ids and truncated files

A program that rewrites an id makes a repeated file trade again. A list of refused forms missed other code pages and other spellings of months.

| Option | Result |
| --- | --- |
| Only ASCII ids, and no digits before a word | It refuses `Zürich-1` and `1-buy`, which are ordinary. |
| Refuse any suspect id whose terms equal an earlier order's | It refuses a daily order with equal terms and a new id. |
| Also require that the earlier id can be its original | Chosen. Encodings are reversed exactly, and dates need an equal number and a common start of their words. |

A file with a new suspect id costs one read of the account's last 65,536 events. A word before a number counts only if it starts like a known month, so that `ORD-12` does not cost that.

A cut inside the last cell leaves a valid file without a final line end, which many exports lack too, so refusing it would refuse ordinary files.
The commands print counts and totals instead, and take `--row-count`. `refuse_a_file_that_is_truncated_inside_its_last_cell` is dropped, since no reader can pass it.

`refuse_an_id_that_was_read_as_windows_1251` and `refuse_an_id_that_is_rewritten_with_an_unknown_spelling_of_a_month` required the reader to refuse such an id by itself.
They are now `relate_an_id_to_its_original_*`, since the refusal needs the earlier id.
