/* A Redis module that pulls and pushes batches of rows, so that a step costs one command a server.
 *
 *   ROWS.FILL count              makes the rows 0 to count - 1, all zero
 *   ROWS.PULL ids                returns the rows as one string
 *   ROWS.PUSH ids gradients      takes a step of SGD on each, in place
 *
 * A row is a string of DIM floats under the 8 bytes of its ID. Writes are replicated and logged as they came.
 * The compiler is given DIM and LEARNING_RATE. Debian does not package Redis's header for modules, so the few
 * functions needed are declared here and looked up by name.
 */

#include <stdint.h>
#include <stdlib.h>
#include <string.h>

enum { OK = 0, FAILED = 1, API_VERSION = 1, ROW_BYTES = DIM * sizeof(float), ID_BYTES = 8 };
/* Ways to open a key. NO_TOUCH leaves out the bookkeeping for eviction. */
enum { READ = 1, WRITE = 2, NO_TOUCH = 1 << 16 };

typedef struct Context Context;
typedef struct String String;
typedef struct Key Key;
typedef int Command(Context *, String **, int);

#define API(X) \
    X(void, SetModuleAttribs, Context *, const char *, int, int) \
    X(int, CreateCommand, Context *, const char *, Command *, const char *, int, int, int) \
    X(String *, CreateString, Context *, const char *, size_t) \
    X(void, FreeString, Context *, String *) \
    X(const char *, StringPtrLen, const String *, size_t *) \
    X(int, StringToLongLong, const String *, long long *) \
    X(Key *, OpenKey, Context *, String *, int) \
    X(void, CloseKey, Key *) \
    X(char *, StringDMA, Key *, size_t *, int) \
    X(int, StringTruncate, Key *, size_t) \
    X(void *, PoolAlloc, Context *, size_t) \
    X(int, ReplicateVerbatim, Context *) \
    X(int, ReplyWithStringBuffer, Context *, const char *, size_t) \
    X(int, ReplyWithLongLong, Context *, long long) \
    X(int, ReplyWithError, Context *, const char *) \
    X(int, WrongArity, Context *)

#define DECLARE(result, name, ...) static result (*name)(__VA_ARGS__);
API(DECLARE)

static Key *open_row(Context *context, const void *id, int mode) {
    String *name = CreateString(NULL, id, ID_BYTES);
    Key *key = OpenKey(context, name, mode | NO_TOUCH);
    FreeString(NULL, name);
    return key;
}

/* Opened for reading even by a push, which changes only the bytes: that spares it the signals to watchers. */
static char *find_row(Context *context, const char *id) {
    Key *key = open_row(context, id, READ);
    size_t bytes = 0;
    char *row = key ? StringDMA(key, &bytes, READ) : NULL;
    CloseKey(key);
    return bytes == ROW_BYTES ? row : NULL;
}

static int fill(Context *context, String **arguments, int count) {
    long long rows;
    if (count != 2 || StringToLongLong(arguments[1], &rows) != OK) return WrongArity(context);
    for (int64_t id = 0; id < rows; id++) {
        Key *key = open_row(context, &id, WRITE);
        StringTruncate(key, ROW_BYTES);
        CloseKey(key);
    }
    ReplicateVerbatim(context);
    return ReplyWithLongLong(context, rows);
}

static int pull(Context *context, String **arguments, int count) {
    if (count != 2) return WrongArity(context);
    size_t id_bytes;
    const char *ids = StringPtrLen(arguments[1], &id_bytes);
    size_t rows = id_bytes / ID_BYTES;
    char *reply = PoolAlloc(context, rows * ROW_BYTES);
    for (size_t at = 0; at < rows; at++) {
        char *row = find_row(context, ids + at * ID_BYTES);
        if (!row) return ReplyWithError(context, "ERR no such row; run ROWS.FILL first");
        memcpy(reply + at * ROW_BYTES, row, ROW_BYTES);
    }
    return ReplyWithStringBuffer(context, reply, rows * ROW_BYTES);
}

static int push(Context *context, String **arguments, int count) {
    if (count != 3) return WrongArity(context);
    size_t id_bytes, gradient_bytes;
    const char *ids = StringPtrLen(arguments[1], &id_bytes);
    const char *gradients = StringPtrLen(arguments[2], &gradient_bytes);
    size_t rows = id_bytes / ID_BYTES;
    if (gradient_bytes != rows * ROW_BYTES) return ReplyWithError(context, "ERR give one gradient for each ID");
    ReplicateVerbatim(context);
    for (size_t at = 0; at < rows; at++) {
        char *row = find_row(context, ids + at * ID_BYTES);
        if (!row) return ReplyWithError(context, "ERR no such row; run ROWS.FILL first");
        /* Redis does not align strings. The compiler turns these copies into unaligned vector loads. */
        float weights[DIM], gradient[DIM];
        memcpy(weights, row, ROW_BYTES);
        memcpy(gradient, gradients + at * ROW_BYTES, ROW_BYTES);
        for (int column = 0; column < DIM; column++) weights[column] -= (float)LEARNING_RATE * gradient[column];
        memcpy(row, weights, ROW_BYTES);
    }
    return ReplyWithLongLong(context, rows);
}

int RedisModule_OnLoad(Context *context, String **arguments, int count) {
    (void)arguments, (void)count;
    /* A context begins with the function that finds the others. */
    int (*find)(const char *, void *) = *(int (**)(const char *, void *))context;
#define FIND(result, name, ...) if (find("RedisModule_" #name, &name) != OK) return FAILED;
    API(FIND)
    SetModuleAttribs(context, "rows", 1, API_VERSION);
    return CreateCommand(context, "rows.fill", fill, "write", 0, 0, 0) |
           CreateCommand(context, "rows.pull", pull, "readonly", 0, 0, 0) |
           CreateCommand(context, "rows.push", push, "write", 0, 0, 0);
}
